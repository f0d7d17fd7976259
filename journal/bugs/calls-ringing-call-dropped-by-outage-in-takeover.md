# Ringing calls were cancelled after a long outage that began in their takeover

**Fixed.**

**Who found it.** A model that tried to break the latest fixes, and had written none of them.

**How it showed.** The store froze for 32 s just after a fence. Six callers got 503 without being asked.

**Cause.** A call went on only if a callee had responded, which an heir does not know until its copy is answered.

**Fix.** An heir goes by whether a callee was invited, as it does when the takeover itself is long.

**Test.** `TestACallRingsOnThroughALongOutageThatBeginsInItsTakeover`. [The script](../../test/repro/calls-ringing-call-dropped-by-outage-in-takeover) has the steps.
