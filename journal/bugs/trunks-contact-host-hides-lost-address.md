# `contact_host` hides a lost fixed address

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** With `contact_host` and fixed addresses, a takeover does not tell the carrier where the call has gone, so its requests go to the lost address. The script saw this: the heir's re-INVITE has the same Contact as before, and the refresh gets no answer, for which a carrier ends the call (RFC 3261 §12.2.1.2). Neither `apply` nor `status` warns of it. A name with every service address would still lead some of the requests there first.

**Cause.** wire.contact (internal/call/leg/wire.go) puts the name in place of the new address even when the dialog has left a fixed one. It was read and borne out by the control.

**What was tried.** Putting the address in the Contact once the dialog has moved was weighed, and not built. A carrier that insists on a name might refuse that very re-INVITE.

**Test.** `test/repro/trunks-contact-host-hides-lost-address`, which is expected to fail.
