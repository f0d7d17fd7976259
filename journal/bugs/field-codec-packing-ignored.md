# A change to AMR-WB's other packing was answered with the packing that the end had just left

**Fixed.**

**Who found it.** A model that tried what real gateways do.

**How it showed.** An offer of bandwidth-efficient AMR-WB and PCMA got octet-aligned AMR-WB, and the far end was not asked. The call had no format in common.

**Cause.** Codecs were compared by name alone.

**Fix.** The parameters that change a packet's layout are part of a codec's identity: AMR's `octet-align`, `crc`, `robust-sorting` and `interleaving`, and G.722.1's `bitrate`. The same comparison now takes `AMR/8000/1` for `AMR/8000`, which it did not.

**Rejected.** iLBC's `mode`, AMR's `mode-set` and G.729's `annexb` may differ between an offer and its answer, so as a part of the identity they would refuse good calls.

**Test.** `TestCodecsAreTheSameOnlyIfEachCanBeReadAsTheOther` and [the script](../../test/repro/field-codec-packing-ignored)
