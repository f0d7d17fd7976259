# An end with SRTP was silent while its call's claim waited

**Found by** a model that tested the fixes to connections and takeover and had written none of them.

**How it showed.** In a call's seventh takeover, one end had yet to acknowledge a digit. The other end, which had SRTP, heard nothing for 1.05 s. At 0d40c38 the gap was 0.14 s at most.

**Cause.** From its fourth SSRC an end's audio needs a grant from the call's owner, and the claim now [waits up to 1 s](old-request-follows-the-claim.md).

**Fix.** Each sender leaves the last 256 indexes of its grant unused. An heir whose first ask has had no answer for 125 ms sends under those, and its own grant later continues them without a jump. They are inside the saved grant, so no later owner gives them out, even one of an earlier release.
A fourth holder, which sends under an SSRC of its own, is granted a lane unasked so that it has something to leave. No index is used twice, for these reasons:

| Who else could use them | Why not |
|---|---|
| The sender, if it runs an earlier release | Only a sender that leaves indexes reports its address's epoch, and only a grant with that epoch has spare ones. |
| The sender, once a later owner extends its grant | They pass on only if the sender ran in the lost owner itself. |
| A second heir | Only the holder under the address's very next epoch gets them. |
| The same heir, after a repeated order | A port gets them once in a tenure. |

**What was considered.** Claiming such a call at once would let its old owner's request follow the claim again. A new SSRC in place of the grant would use up the eight that baresip takes. A survivor that stored a grant of its own before the claim would race with the claim's winner, and an earlier release would not read it.

**What is left.** If a call's owner and the holder of the end's anchor are two servers and both are lost at once, or an heir is lost before it has saved a grant, the audio still waits for the claim. That is within P1.

**Test.** `TestAnHeirSendsBeforeItsCallIsClaimed`, `TestSpareIndexesGoToOneHeirAlone` and `TestAnHeirSendsSpareIndexesOnceWhileTheCallIsUnclaimed`. `TestNoKeystreamIsUsedTwice` has such losses too, but missed a sender that kept nothing back, since its senders seldom reach a grant's end.
`test/repro/phones-srtp-silent-while-claim-waits` measured 1.07 s before the fix and 0.17 s with it.

**Cost.** One more save in a call that reaches its fourth SSRC. A grant and a report each have a new field, which earlier releases ignore. An heir sends the end no SRTCP until it has its own grant.
