# Phones that had reconnected passed for a cut

**Found by.** A model that fixed bugs of TCP phones, in the log of `test/repro/phones-reconnected-phone-loses-held-call`.

**How it showed.** A NAT forgot the connections of a server's only two phones, which registered again a second later. The healthy server named the trouble `cut_off` and was drained, and later gave the address up again.

**Cause.** Its probes went to the dead connections. It looked for other phones every 2 s, and gave up after 1.5 s.

**Fix.** While a silence counts against it, a server looks every 200 ms.

**Test.** `TestPhonesThatComeBackOnNewConnectionsAreNoCut`.

**Cost.** None: the rate of probes is as before.

**What failed.** At first the extra looks put off the regular one. When all servers were cut off, one then had nobody to probe for long enough to replace another, which `TestLossOfAllEndsReplacesNobody` caught.
