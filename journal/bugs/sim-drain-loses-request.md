# The simulation lost a request in a drain

**Found by.** A sweep of the simulation's drains found it, at seed 4050726.

**How it showed.** A phone on TCP sent a re-INVITE as its server drained. The link to the call's owner was blocked, the connection moved, and the old holder crashed. The request was never answered, and the phone hung up after 32 s.

**Cause.** The simulation's model of a moving connection was wrong. The real transport packs the requests that have had no response, and the heir passes them on again, as `TestConnectionsMoveWithTheirAddress` shows. The model moved only the connection.

**Fix.** The model moves them too. The server and the judge are unchanged. With only that change, the seed passes on the last release, and the heir answers the request 68 ms after it was sent.

**Test.** `TestARequestThatItsOwnerNeverGotMovesWithItsConnection`.

**Cost.** None.
