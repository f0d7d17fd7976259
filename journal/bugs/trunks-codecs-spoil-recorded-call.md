# A trunk's `codecs` spoil a recorded call

**Open. Found by** a model that tested connectors and the API, and had written none of the code.

**How it shows.** On a trunk with `codecs: [g722, pcma]`, an always-recorded call comes in with no speech recorded, and goes out in a codec that the list bars. The script saw this: the incoming call stays in G.722, and its recording is one `codec` gap. The outgoing one is re-INVITEd to PCMU. Every run.

**Cause.** internal/call/pairing/recoding.go asks one end only for the codecs that the other has named, and never converts. For the incoming call the list has hidden the carrier's PCMU, so the phone refuses. For the outgoing one, sdp.Codecs.Only lets an offer with none of the list pass as it is.

**What was tried.** Both ends would have to move to a codec that a mixer has, and move back if one refuses. That has not been tried.

**Test.** `test/repro/trunks-codecs-spoil-recorded-call`, which is expected to fail.
