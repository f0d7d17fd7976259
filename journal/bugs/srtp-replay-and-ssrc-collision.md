# SRTP could be replayed after a move, and two holders could share an SSRC

**Found by** a model that read the manual against the specification and had written neither.

**How it showed.** The manual admitted that about 5 minutes could be replayed at a new holder, and that two holders met in one takeover of 4,000 million.

**Cause.** The position was stored only every 16,384 packets, and a new fixed anchor had none. SSRCs were drawn at random.

**Fix.** An SSRC is made from the holder's incarnation and a count, so no two meet. The exact position, with the SRTCP index, is stored once the end has been silent for a second, and goes with it to a new anchor. A talking end closes the window with its next packet.

**Test.** `TestNothingOfASilentEndCanBeReplayedAtAnHeir`, and `TestNoKeystreamIsUsedTwice`, which no longer sets the SSRCs by hand.

**Cost.** An encrypted end that pauses costs at most one save in 10 s.

**What remained.** Between a move and a talking end's next packet, the stretch since the stored position could be replayed once from the end's own IP address. That was [closed later](srtp-replay-of-a-talking-end.md).
