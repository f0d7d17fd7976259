# After a broken drain, a re-INVITE waited 1 s for the dead server

**Fixed.**

**Who found it.** The audit (A59), with fixed addresses. Seeds 224 and 229 still showed it, as silences of 1,057 and 1,116 ms.

**How it showed.** A server was killed as it began to drain. A second later, an end got three copies of its re-INVITE at once.

**Cause.** A request that takes a new way waits until the holder of the old one has said that it has sent everything, or for 1 s. Nothing ended that wait when the holder was fenced.
The first guess, that the new anchor had been asked of the dying server, was wrong.

With that fixed, seed 229 still had 1,076 ms. A carrier's end that loses its address but has an anchor waits 1 s, to leave the turns to ends without audio. That took in an end which had not been told of its new anchor yet.

**Fix.** The view that moves the holder's addresses ends the first wait. Only an end that has accepted its anchor has the second.

**Test.** `TestRequestStopsWaitingForAHolderThatIsFenced` and `TestCarrierThatWasNotYetToldItsOnwardAnchorIsAskedAtOnceWhenTheDrainBreaks`
