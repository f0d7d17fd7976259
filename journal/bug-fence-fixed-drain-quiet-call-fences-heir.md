# A quiet call gets the heir of a fixed drain fenced

**Found by.** A model that tested fencing, takeover and the moving of addresses, and had written none of it.

**How it showed.** After a drain to a standby, both phones of a call sent no audio for 5 s. They were behind NAT. The two healthy standbys were fenced five times in turn, and the call stayed silent.

**Cause.** The heir probes the ends from its own address, which a NAT drops. In `health.Reach` only audio in the last second excuses that, so a pause counts as a cut. The fence then moves the anchors by a re-INVITE that the NAT drops too.

It is open.

**Test.** `test/repro/fence-fixed-drain-quiet-call-fences-heir`.
