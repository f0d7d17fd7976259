# An emergency call's retry goes to one carrier under another's account

**Found by** a model that tested calls and carriers and had written none of the code.

**How it showed.** The first carrier refused the location with 424 after the spare had been tried beside it. The retry reached it with the spare's domain and a digest of the spare's password, and the call failed.

**Cause.** `dialler.refused` puts the leg's flow back into the branch, and `huntLegs.Dial` takes the trunk from `Branch.Trunk`, which has moved on.

It is open.

**Test.** The script is `test/repro/calls-emergency-retry-uses-spares-account`.
