# A transfer from G.722 or G.729 fails on a trunk with `codecs`

**Open. Found by** a model that was asked to break the fixes of trunks, and had written none of the code.

**How it shows.** A call in a trunk's first codec, G.722 or G.729, cannot be transferred to a phone that has only the other G.711 law than the trunk's. The script saw this: each carrier is re-INVITEd with PCMU alone. Two refuse, so the transfer ends in 488, and its target gets BYE. The third goes on in PCMU.

**Cause.** Callee.Bars in internal/call/coding/offer.go holds only if the codec in use can be converted. Nothing asks the carrier for another codec of its list that can. It was read, and the control agrees.

**What was tried.** Refusing the unlisted codec in the carrier's place would lead to conversion, as it does from G.711. It was not built, since the same rule would leave [a recorded call](trunks-codecs-spoil-recorded-call.md) without speech.

**Test.** `test/repro/trunks-codecs-fail-transfer-from-wideband`, which is expected to fail.
