# A stranger heard an end that sends nothing

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** A third host that sent plain RTP to an anchor got the call's audio: during early media, beside a `recvonly` phone, and ahead of a pooled phone that began 2 s later, which was then shut out for good.

**Cause.** Any source was latched after 400 ms while no other was, and kept against every later unnamed one.

**Fix.** Three rules:

- An end whose description says that it sends nothing, and a caller before the answer, have no source but their named addresses. SRTP and emergency calls are exempt. A pooled caller therefore hears no early media.
- Where the SDP's address reaches the end, an unnamed source is sent nothing unless it has the SDP's port or lies in the signalling's /16. It is still heard, as a gateway's second interface must be.
- Of two unnamed sources, the one nearer to the signalling's address wins. Whatever lies nearer than an address of the pool is in the pool too.

The script's stranger shares 21 bits with the signalling and its pool 22, so it passes by the third rule, and hears the 2 s before the phone speaks. That is [what is left](stranger-who-knows-the-port.md).

**Test.** `TestAnEndThatSendsNothingHasNoSourceButItsOwn`, `TestAStrangerIsSentNothingWhereTheSDPReachesTheEnd` and `TestAPooledPhoneThatStartsLateTakesItsAudioFromAStranger`. The script is `test/repro/field-stranger-hears-end-that-sends-nothing`.
