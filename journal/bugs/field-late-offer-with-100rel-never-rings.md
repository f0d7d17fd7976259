# A late offer with 100rel hears no ringing

**Open. Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it shows.** A caller whose INVITE has `Require: 100rel` and no SDP gets nothing but 100 Trying for as long as the phone rings. The script saw this: 5 s later the caller has had only 100. It hears silence until the answer, and a network that waits for ringing gives the call up.

**Cause.** internal/call/leg/incoming.go, settleFirst sends no provisional response while the offer is ours to make, and leg/outgoing.go, Prepare passes the INVITE on without one, so that there is none until the phone answers.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/field-late-offer-with-100rel-never-rings`, which is expected to fail.
