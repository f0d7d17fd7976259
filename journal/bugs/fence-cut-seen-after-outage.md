# A server took the crowd after an outage for a cut

**Found by** a model that ran the lab's scenarios at a smaller size to check other fixes.

**How it showed.** In `outage-at-peak`, seed 18956, with 5 servers and 300 calls on 4 cores, a healthy server said that it was cut off 0.46 s after its lease had resumed. It took that back 80 ms later, and was fenced all the same. It was seen once.

**Cause.** The survey gives the ends about a quarter of a second to answer. As an outage ends, every server sends all that has waited, and the ends are slow: the lab's ran 152 ms late. The survey allowed for a crowd of messages that come in, but not for one that goes out.

**Fix.** No survey counts for 2 s after an outage of over 1 s.

**Test.** `TestSlowAnswersJustAfterAnOutageAreNoCut`.

**Cost.** A real cut in those 2 s is found by the ordinary probes, after about 1.5 s in place of 0.3.
