# A transfer without a common codec cut off all three ends

**Found by** a model that tested calls and had written none of the code.

**How it showed.** The transferor was told 200 and got BYE. Caller and target then refused each other's codec, and both got BYE.

**Cause.** The transferor was released before any codec was agreed.

**Fix.** If the two use no common codec, the transferee is first asked by re-INVITE to take the target's, and then the target to take the transferee's. Only then is the transfer made, or failed with 488. An attended transfer leaves both calls as they are meanwhile. Comparing the codecs that the ends have named would have been shorter, but most answers name only one, so it would have refused transfers that work.

**Test.** `TestTransferIsMadeOnlyOnceAudioCanPass`, which puts a crash or a loss at each step, and `TestTransferWhoseTargetLeavesBeforeItIsConnected`. The script is `test/repro/calls-transfer-without-codec-drops-caller`.

**Cost.** Such a transfer takes one or two more round trips.
