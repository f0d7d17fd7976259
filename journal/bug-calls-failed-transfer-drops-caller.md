# A caller was cut off when a transfer failed at once

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A caller is cut off, and nobody is rung back, when a blind transfer fails at once and the phone hangs up on the 202.

**Cause.** call/transfer.go: `failed` forgets the transfer as soon as the result is queued, so bridge.Departed takes the BYE that crosses it for the end of the call.

**Fix.** The call remembers its failed transfer. A transferor who hangs up before it has been told, or within 2 s of the failure, is rung back.

**Test.** `TestTransferorWhoseByeCrossedTheFailureIsRungBack` and `TestTransferorWhoKnowsOfTheFailureEndsTheCall`. The script is `test/repro/calls-failed-transfer-drops-caller`.

**Cost and what failed.** A person who really hangs up in those 2 s is rung back too.
