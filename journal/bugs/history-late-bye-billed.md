# A 200 to OPTIONS from a stack that answers any dialog kept a bill running

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A carrier hung up in an outage. Its 200 to our OPTIONS overtook the next copy of its BYE, and the bill was 11.5 s too long.

**Cause.** That 200 counted as proof.

**Fix.** It is now an *echo* (`call/liveness/echo.go`), which shows only that the way is open.

- It does not bring back an end that is missing after a long outage, or unresponsive. That takes the end's audio, or a re-INVITE.
- It counts towards a bill unless the stack is caught out. If a bill rests on an echo when the dialog is over, one more OPTIONS is sent. A 200 to that voids the echoes.

A related hole: a server without its lease took the first copy of a BYE that it saw for the first that was sent, although the ends may have been cut off too. Early copies follow within 1.5 s and late ones do not, so it now tells them apart (`server/router/replay.go`).

**Test.** `TestA200ForAnyDialogDoesNotShowThatAnEndIsThere`, `TestOptionsCountIfTheStackTellsDialogsApart` and `TestByeThatWasCutOffFromASuspendedServerIsNotTakenForItsFirstCopy`. The script is `test/repro/history-late-bye-billed`.

**Cost.** After an outage of over 1.5 s, a silent end gets a re-INVITE as well as OPTIONS, at its carrier's pace. A record that needs the test waits one more round trip, and 2 s at most.

**Rejected on paper.** Probing only by re-INVITE would send one at the first pause of every end that suppresses silence. Testing each stack beforehand with a made-up dialog costs a request for every probed leg.

**Guessed wrongly.** At first a re-INVITE followed after any outage. In `majority-loss` on starved cores, two phones that were local to their heir then got one. Such a phone now stays in touch through a takeover of up to 5 s.

**What is left.** A silent end that goes without a BYE, with no fault, is still billed until our BYE if its stack accepts that for any dialog, and no re-INVITE came between.
