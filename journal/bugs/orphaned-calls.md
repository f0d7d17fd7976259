# A failed save or claim left a call without an owner

**Found by** a model that read the server's code after lab runs had left calls without a record.

**How it showed.** Only in the simulation, where a batch or its result is made unreadable. The call stayed in the ledger under a live server that did not run it, so nobody took it, its ends timed out, and it got no record. A call whose stored audio could not be opened was never listed, and kept its lost server in the cluster for good.

**Cause.** Every error of a save was taken for "another server has the call", and every error of a claim for "not won". A value that could not be decoded was only logged.

**Fix.** In `server/owner/orphans.go` and `server/callstore`:

- The save of an admitted call is tried until the ledger answers it.
- After any other failure the server asks who owns the call. If that is itself and it does not run the call, it fences itself in the ledger, and heirs take all its calls.
- A call whose value is unreadable is ended with a record made from its ownership record, with the cause `server_lost`. It [is billed, and its ends are told](written-off-call-billed-nothing.md).

**Test.** `TestCallWhoseSaveFailsGoesOn` and the three others in `internal/sim/orphans_test.go`.

**Cost.** A result that is lost costs a takeover of the whole server.

**Guessed wrongly.** The first fix had the server read the one call back and claim it again. Only a claim returns a call's value, and a new command would not give one result on old and new members. Nor can a server fence itself in the root store, since each of its writes also renews its writer's key.
