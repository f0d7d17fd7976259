# A takeover anchored a carrier at the server that was cut from it

**Fixed.**

**Who found it.** A model that tested fresh fixes, and had written none of them.

**How it showed.** A trunk had left a server that was cut from its carrier, and its new server lost power. A 911 call stayed up without audio.

**Cause.** A gap in [the first fix](trunks-moved-trunk-leaves-calls-silent.md). The leg asked for an anchor at the trunk's address, which was still the lost one, and the owner fell back on its own.

**Fix.** The owner puts every choice through `View.AnchorFor`, after its fallbacks. That passes over a server which is known to miss the carrier, unless no other is left. An anchor that exists [moves too](trunks-cut-server-keeps-carriers-audio.md).

**Test.** `TestACarriersAnchorAvoidsAServerThatMissesItWhereverItsTrunkIs` and `test/repro/trunks-takeover-anchors-carrier-at-missed-server`
