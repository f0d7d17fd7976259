# Calls were silent once their trunk had left a server that was cut from its carrier

**Fixed.**

**Who found it.** A model that tested fresh fixes, and had written none of them.

**How it showed.** That server's calls, 911 too, were answered and had no audio.

**Cause.** A regression of [the trunk's move](fixed-trunk-stays-with-server-cut-from-carrier.md): the carrier's anchor stayed on the call's owner.

**Fix.** Such an owner asks for new anchors at the trunk's address. Calls that were already up keep theirs.

**Test.** `TestACarriersAnchorKeepsOffAServerThatItDoesNotAnswer` and `test/repro/trunks-moved-trunk-leaves-calls-silent`
