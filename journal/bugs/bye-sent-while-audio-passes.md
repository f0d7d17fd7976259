# A BYE left after 32 s although the audio was not cut

**Found by** a model that read the manual against the specification and had written neither.

**How it showed.** The manual admitted it. It takes an owner that reaches neither anchor's holder for that long, while neither is replaced.

**Cause.** The BYE's transaction timed out while the message waited. That removed the anchor, and with it the reason to wait.

**Fix.** The owner tells the call every 4 s that the message still waits, and the transaction starts its time again.

**Test.** `TestByeWaitsPastItsOwnTimeLimitWhileAudioStillPasses`.

**Cost.** A carrier can go on billing for as long as the link stays down. Our own bill ends at the hang-up.
