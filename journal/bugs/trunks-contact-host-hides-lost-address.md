# `contact_host` hid a lost fixed address

**Found by** a model that tested trunks and had written none of the code.

**How it showed.** With `contact_host` and fixed addresses, a takeover does not tell the carrier where the call has gone, so its requests go to the lost address. The script saw this: the heir's re-INVITE has the same Contact as before, and the refresh gets no answer, for which a carrier ends the call (RFC 3261 §12.2.1.2). Neither `apply` nor `status` warns of it. A name with every service address would still lead some of the requests there first.

**Cause.** wire.contact (internal/call/leg/wire.go) puts the name in place of the new address even when the dialog has left a fixed one. It was read and borne out by the control.

**Fix.** A dialog that leaves a fixed address has our address in its Contact from then on. If the carrier refuses that re-INVITE, the next has the name again. The choice is stored from level 5 on.

**What was rejected.** The name with `maddr` would satisfy both kinds of carrier, but only those that follow that parameter.

**What is left.** On TLS the name stays, since the carrier checks our certificate against it. So does a carrier's that insists on it. Their DNS must follow the addresses that work.

**Test.** `TestADialogThatLeavesAFixedAddressHasNoNameInItsContactUnlessTheCarrierInsists`, and the script of this name.
