# linphone was deaf and unheard after a hold late in a call

**Found by** a model that tested the server with scripted and real phones and had written none of it.

**How it showed.** With SRTP, linphone heard nothing after it held and resumed, once the sequence numbers had wrapped.

**Cause.** A capture showed that linphone 5.1 makes new SRTP contexts at a hold, at a resume and when our address changes. It keeps its key, SSRC, sequence numbers and timestamps, and counts rollovers and SRTCP from 0. So it could not decrypt our stream, and we took its own for a replay.

**Fix.** After a change of the session, a stream past index 49,152 goes on under an SSRC in its first rollover. The same happens when the end's packets show a restart. The receiver accepts a spent index if the packet's authenticated timestamp is newer than any before, and from then on refuses the older timestamps. A stream whose timestamps have jumped gets no such leave. [The design](../srtp-across-holders.md#real-clients) has the rest.

**Test.** `TestAnEndThatForgetsItsCountersHearsOn`, `TestWhatAnEndMissedOnHoldIsNotCounted`, `TestAnEndThatCountsAfreshIsHeardAndNotReplayed` and `TestTimestampsThatJumpLetNoReplayIn`. The script is `test/repro/phones-linphone-deaf-after-late-hold`.

**Cost.** One change of SSRC for each late hold. The stored position has four more numbers.

linphone reuses its own keystream when it does this after a wrap. Only linphone can change that.
