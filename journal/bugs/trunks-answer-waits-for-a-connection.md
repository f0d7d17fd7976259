# A TCP carrier's 200 waited for the next probe

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** A carrier closed its connections while its call rang, and got the answer 14 s late.

**Cause.** Only requests were allowed to open a connection.

**Fix.** A response on the leg's flow may open one too (RFC 3261 §18.2.2).

**Test.** `TestAResponseMayOpenAConnectionToItsCarrier`. The script is `test/repro/trunks-answer-waits-for-a-connection`.

**Cost.** None.
