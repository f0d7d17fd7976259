# A server rejoined without the kernel's gate

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/fence-server-rejoins-without-its-gate`.

**How it showed.** `lo` was down for 1.5 s. The server was replaced, rejoined without its gate, said nothing, and later sent after a fence.

**Cause.** Only the node's start required the gate. Each incarnation made its own, and ignored a failure.

**Fix.** A node that began with the gate waits for it before each incarnation, even with `kernel_gate: optional`. It has the trouble `gate_missing` meanwhile.

**Test.** `TestANodeThatBeganWithTheKernelsGateWaitsUntilItHasThatAgain`.
