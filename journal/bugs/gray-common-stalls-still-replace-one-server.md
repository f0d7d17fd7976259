# Starvation of all nodes still replaces one healthy server now and then

**Found by** a model that had changed the grantor's rules, in a rerun of `test/repro/gray-common-stalls-fence-healthy-servers`.

**How it shows.** All six nodes are starved together for up to 4.5 s at a time. One healthy server is replaced, and the worst silence is 6.1 to 6.5 s in place of 4.7. No call is lost.
It showed in two of three runs with [leeway](../leeway.md), and in one of two on 6d446954, which has none. Other work ran on the machine's other cores.

**Cause.** Not traced. In the run that was read, the server's lease ran out during a burst, and standbys stood in for it.

**Open.** Only that script shows it, and not each time.
