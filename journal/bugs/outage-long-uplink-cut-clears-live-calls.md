# A cut of every server's uplink cleared all calls

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/outage-long-uplink-cut-clears-live-calls`.

**How it showed.** All servers lost their way to the ends for 40 s, and kept the store. Every call was cleared as `vanished`, and billed 40 s short. A cut of 38 s also reset every connection.

**Cause.** Nobody is replaced when all are cut off, and a call heard of such a cut only when it was over. Its probes had run out by then.

**Fix.** Each server already says in the view that it reaches no end. A call now looks there at every step, before its timers run. While an end's server is cut off, and once more afterwards, all that waits for that end begins its time anew (`call/cuts.go`).
Phones' connections are not reset meanwhile. After 26 s a ringing call asks its caller before it rings anybody else, as after any other long outage. [Timers in our own faults](../timers-in-our-own-faults.md) has the options.

**Test.** The tests that use `throughEachFault` play a talking call, a held one, a hang-up, an answer and a ring group through four kinds of fault of 1 s to 5 minutes. In the script no call is lost.

**Cost.** Two lookups in the view for each leg and step. If every end of a server really has gone, its calls are cleared after 10 minutes and not after 35 s. They are billed as before.
