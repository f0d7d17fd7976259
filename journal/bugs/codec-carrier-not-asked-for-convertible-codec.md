# A transfer to a phone with only Opus failed for a carrier in G.722 or G.729

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** The carrier had G.711 too, but had answered with one codec. It was asked for Opus, and the transfer got 488.

**Cause.** [The earlier fix](codec-transfer-misses-convertible-codec.md) asked only phones for a codec that a mixer has.

**Fix.** Any end is asked.

**Test.** `TestATransferMovesACarrierToACodecThatCanBeConverted`, and the script of this name.
