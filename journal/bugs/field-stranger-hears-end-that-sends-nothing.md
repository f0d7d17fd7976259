# A stranger heard an end that sends nothing

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** A third host that sent plain RTP to an anchor got the call's audio: during early media, beside a `recvonly` phone, and ahead of a pooled phone that began 2 s later, which was then shut out for good.

**Cause.** Any source was latched after 400 ms while no other was, and kept against every later unnamed one.

**Fix.** Three rules:

- An end whose description says that it sends nothing, and a caller before the answer, have no source but their named addresses. SRTP and emergency calls are exempt.
- A carrier's unnamed source is sent nothing unless it has the SDP's port or lies in the signalling's /22. It is still heard, as a gateway's second interface must be.
- A stream from the signalling's /22 that begins in the call's first 3 s displaces a source outside it.

The first form of the last two rules was wider, and [a tester broke it](field-nearer-stranger-takes-talking-phones-audio.md).
The script's stranger shares 21 bits with the signalling and its pool 22, so it passes by the third rule with nothing to spare, and hears the 2 s before the phone speaks. That is [what is left](stranger-who-knows-the-port.md).

**Cost.** A pooled caller has no early media either way, and a pooled phone that answers `recvonly` hears nothing and is cleared, though it sends keep-alives. A carrier that is reached only at a far address which its SDP lacks hears nothing. All three worked before. Their packets look like a stranger's, and this is the safe side.

**Test.** `TestAnEndThatSendsNothingHasNoSourceButItsOwn`, `TestAStrangerIsSentNothingOfACarriersCall` and `TestAPooledPhoneThatStartsLateTakesItsAudioFromAStranger`. The script is `test/repro/field-stranger-hears-end-that-sends-nothing`.
