# A phone with a second flow lost its call to voicemail

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A phone had two connections and a forward on no answer. The newer connection broke in silence. The next call went to the forward after 8 s, and at 10 s the phone got its INVITE and CANCEL together. Without a forward it rang.

**Cause.** A connection was given up after 10 s (`stallLimit` in `sip/transport/watch.go`), but a phone counts as unreachable after 8 s (`PhonePatience` in `call/leg/recovery.go`), even if its leg has a spare flow.

**Fix.** A connection that leaves an INVITE unacknowledged for 3 s is reset if the call has a spare flow, so the phone rings after about 4 s, much as on UDP. A longer patience would instead have left the phone only the end of its time to ring.
An heir that has not yet heard the phone keeps the 10 s, since the address may still be on its way.

**Test.** `TestAnInviteLeavesAStalledConnectionBeforeItsPhoneCountsAsUnreachable`. The script is `test/repro/phones-second-flow-loses-to-voicemail`.

**Cost.** A phone with two flows loses one to a fault of 3 s if it is called just then.
