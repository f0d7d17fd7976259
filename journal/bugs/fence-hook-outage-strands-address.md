# A working address went round the servers while every hook failed

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** A crashed server came back while the cloud's API was down. Its address was sent home, and its phones could neither call nor answer until the API was back.

**Cause.** Back at its giver, to which the network still delivered it, the address began a new tenure. The hook failed there too, so it was given up again.

**Fix.** An address that its new holder cannot draw goes back to its giver. That keeps it if messages arrive, whatever the hook says, and sends no working address home while its own hook fails.

**Test.** `TestAnAddressThatIsBackWithItsGiverIsKeptThoughTheHookFails`. The script is `test/repro/fence-hook-outage-strands-address`.

**Cost.** The one attempt to go home still interrupts the address's signalling for as long as its home takes to give it up, which is over 1 s. A giver at which nothing arrives keeps it for 15 s.
