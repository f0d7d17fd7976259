# A recording lists an outside caller's pause as lost

**Fixed** for calls with a phone.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** In [the script](../../test/repro/centre-carriers-pause-listed-as-lost), a pause of 3 s was a gap `lost`, though no packet was.

**Cause.** An incoming call was recorded at the carrier's anchor, which is [moved when the carrier is silent](../cut-from-one-carrier.md). The new anchor did not know the last sequence number before the pause.

**Fix.** A call is recorded at its phone's anchor, as outgoing calls already were. That sees the carrier's numbers go on, or jump. Trusting the marker bit of the first packet would have hidden real cuts.

**What remains.** A call between two trunks is [still recorded at one of their anchors](pause-between-trunks-listed-as-lost.md).

**Test.** `TestACallIsRecordedAtItsPhonesAnchorWhichNoSilenceMoves`.
