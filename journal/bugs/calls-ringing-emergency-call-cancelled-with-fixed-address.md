# A ringing emergency call was cancelled when its TCP caller's fixed address was lost

**Found by** a model that tested calls and had written none of the code.

**How it showed.** The service got CANCEL 0.3 s after the loss, although the phone was back at another server at once.

**Cause.** `Recovery.loseAddress` spared an emergency call only if its caller had another flow at that moment.

**Fix.** It never ends an emergency call. The caller is looked for as in an answered call, and gets the 200 on its new connection.

**Test.** `TestAnEmergencyCallRingsOnUntilItsCallerHasConnectedAgain`. The script is `test/repro/calls-ringing-emergency-call-cancelled-with-fixed-address`.

**Cost and what is left.** If the phone never returns, the service answers a silent call and has its number.
