# A phone with a second flow loses its call to voicemail

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A phone had two connections and a forward on no answer. The newer connection broke in silence. The next call went to the forward after 8 s, and at 10 s the phone got its INVITE and CANCEL together. Without a forward it rang.

**Cause.** A connection is given up after 10 s (`stallLimit` in `sip/transport/watch.go`), but a phone counts as unreachable after 8 s (`PhonePatience` in `call/leg/recovery.go`), even if its leg has a spare flow.

It is open.

**Test.** The script is `test/repro/phones-second-flow-loses-to-voicemail`.
