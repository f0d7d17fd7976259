# A second fork's answer stayed up if its one BYE failed

**Found by** a model that tested calls with scripted carriers and had written none of the code.

**How it showed.** Two forks of a carrier answered. The unwanted one got ACK and one BYE. If that was lost or challenged, the carrier went on billing the dialog.

**Cause.** The BYE had no transaction.

**Fix.** The leg keeps each such BYE until it is answered (`call/leg/unwanted.go`). It is repeated, answers a challenge, and is saved first, so an heir goes on with it.

**Test.** `TestASecondForksByeIsRepeatedAndAnswersAChallenge`. The script is `test/repro/calls-second-answer-never-cleared`.

**Cost.** One write for each unwanted answer.

**What is left.** A 200 that comes when its leg has been cleared altogether still gets one BYE for each of its copies, since nothing is left that knows the trunk. The unwanted dialog has no line in the record: it lasts one round trip, and is never billed to a tenant.
