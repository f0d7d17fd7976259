# An end's SRTP can be replayed if its holder and both witnesses are lost together

**Open.**

**Found by** a model that checked [the proof of the least window](bug-srtp-replay-of-a-talking-end.md) and had not written it.

**How it shows.** A third server survives and inherits the anchor. Somebody at the end's own IP address can have it accept up to 5 minutes of recorded packets once more, until the end's next packet. Nothing is decrypted.
In one site an address has one witness, so two lost servers are enough. It is the same if no witness answers within 20 ms.

**Cause.** The notes go to two servers at most, and the heir then has only the stored position.

**Why it is no limit.** The proof bounds the window by the last message that any survivor got. Notes to every server would reach that bound, so this is a choice for fewer messages.
A note to every server now and then, such as each second, would cut the 5 minutes to that second. It has not been built.

**Test.** `TestNothingCanBeReplayedThoughTheWitnessesAreLostToo`, with the tag `open`.
