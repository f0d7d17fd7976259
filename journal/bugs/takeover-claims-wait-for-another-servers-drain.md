# Claims waited for another server's drain

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/takeover-claims-wait-for-another-servers-drain`.

**How it showed.** With fixed addresses, a lost server's call was silent for 20 s if one of its ends signalled at a server that was draining.

**Cause.** Before a claim, the heir asks each address's holder what the lost owner has left there. It asked the server that the plan named, which for a draining one is its heir. That has no answer.

**Fix.** It asks the present holder while that lives.

**Test.** `TestACallIsClaimedOnlyOnceItsEndsHaveTheLostOwnersMessages`. In the script the silence is 0.2 s.
