# A recording took lost speech for silence, in a supervised call or after comfort noise

**Fixed.**

**Who found it.** The scenario `centre-in-two-sites` at full size, and a model that read the journal.

**How it showed.** At a site's loss, a supervised call's recording lacked 340 ms of its agent and listed no gap. Another lacked 1,038 ms, where the judge allows 1,000.

**Cause.** A mixer sends silence in place of speech that never reached it, with no break in its numbers. And after comfort noise, the recorder stored silence at each turn, even while nothing at all arrived.
The second call had been transferred 1.4 s before the fault. It lacked 709 ms before the fault and 329 ms after it. The judge took none of that for the call's own gap, probably because the lab was not listening again yet.

**Fix.** The recorder leaves out a mixer's silence while the peer's own packets are overdue, and fills it in only if their numbers show no loss. After a turn in which nothing came either way, it does the same with the silence after comfort noise, for up to 28 s. It also stores every 0.5 s, in place of 0.75 s, so that a crash costs less.

**Reruns.** A copy with 90 calls and many more supervisors ran twice on five cores, and neither run had a gap that was not listed. The first shared its cores with other tests and failed: a lease lapsed, and a recording lacked a listed 2,074 ms. The second passed, with 528 ms at worst.

**What remains.** Rooms were [fixed later](centre-room-recording-lacks-voices.md). If a call ends before a sender's packets return, nothing shows whether that spoke, and the time counts as silence.

**Test.** `TestSpeechThatNeverReachedAMixerIsListed` and `TestSpeechThatBeginsInAnOutageAfterComfortNoiseIsListed`.

**Cost.** A recorded call makes half again as many writes. A crash while both ends suppress silence may list that silence as lost.
