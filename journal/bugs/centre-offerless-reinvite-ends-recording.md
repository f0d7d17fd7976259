# A re-INVITE without SDP left the rest of a call unrecorded

**Fixed.**

**Who found it.** A model that tested [a fresh fix](sip-gaps-against-the-rfcs.md) and had written none of it.

**How it showed.** The phone took G.722 from the wider offer, and the rest of the recording was a gap.

**Cause.** The offer had all the peer's codecs.

**Fix.** It adds only G.711 and Opus.

**Test.** `TestAReinviteWithoutSDPIsOfferedThePeersCodecsThatCanBeRecorded`. The script is `test/repro/centre-offerless-reinvite-ends-recording`.
