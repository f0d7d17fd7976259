# A phone's new call got 503 just after an outage

**Found by** a model that read the manual against the code. It was a known cost of [the fix for INVITEs that TCP had held back](history-old-invite-rings-over-tcp.md), which the manual left out.

**How it showed.** A phone on TCP sent a keep-alive in an outage of 6 s, and called 0.5 s after it. It answered the challenge, and got 503.

**Cause.** For 1 s after an outage, every INVITE on such a connection is dated from the outage, since its kernel may have held it back.

**Fix.** An INVITE is no older than the challenge that it answers, and a nonce has its time. A caller that has given up answers none.

**What is left.** An INVITE that answers no new challenge has no such proof: a carrier's, or that of a phone which reuses a nonce from before. TCP stamps a segment when it is sent and not when it was written, so a new INVITE and one that was held back look alike.
Ending the doubt at the first pause in the peer's bytes was thought through and not built. Our own acknowledgements wait for marks after an outage, so a pause proves nothing, and an abandoned call would ring. The manual now gives that second.

**Test.** `TestAnInviteIsNoOlderThanTheChallengeThatItAnswers`. `test/repro/phones-fresh-call-refused-after-outage` got 503 in two runs of two before the fix, and rang in two of two with it.

**Cost.** A signed INVITE's credentials are parsed once more.
