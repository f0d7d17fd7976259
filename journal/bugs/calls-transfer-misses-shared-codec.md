# An attended transfer missed a codec that both ends had

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** A carrier used G.729 and a colleague G.722, and both had PCMU. The transfer cut the caller off or left the colleague deaf. After the first fix for codecs in transfers, it failed with 488.

**Cause.** Each end was offered only the codecs that the other was using.

**Fix.** If the transferee refuses the target's codecs, the target is offered all that the transferee has named, and G.711. The transferee is then asked for the one that the target took.

**Test.** `TestTransferFindsACodecThatNeitherEndUses`. The script is `test/repro/calls-transfer-misses-shared-codec`.

**Cost.** Up to three re-INVITEs before such a transfer is made.
