# A killed server's hook pulled the address back

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-hook-outlives-server`.

**How it showed.** The hook of a killed or stopped server ran on, and took the address from the heir 7 s later.

**Cause.** Only the server's own process killed the hook.

**Fix.** `hold` runs as the child of a small process, `hook-leash`. That looks at the lease's deadline and at the server every 3 ms. It adopts orphans, and kills from the top down, so a child that has left the process group ends too and no script goes on to its next line.

**Test.** `TestALeashedCommandEndsWithTheLeaseOrItsServer`. The script's worst silence was 222 ms, and 259 ms with `--freeze`.

**Cost.** Each run of `hold` first starts the node's program once more.

**What failed, or is left.** Having the warden kill the hook was rejected, since one signal to all of the node's processes would take the warden too. A child that runs as another user, by `sudo`, cannot be killed. A request that has already left cannot be called back, and the heir's repeats put that right.
