# A reload of the firewall shut the gate for most of a lease

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/fence-firewall-reload-shuts-gate-for-a-lease`.

**How it showed.** With `lease: 3s`, about one `nft flush ruleset` in seven silenced the server's calls for 2.4 s.

**Cause.** If the server mended the table before the warden's next renewal, the warden took its earlier slots of time for present, and added only those a lease ahead.

**Fix.** Each renewal ends with a notice that asks the kernel for the last slot of the renewal before. If that is gone, all are added again.

**Test.** `TestARenewalReopensAGateWhoseTableAnotherProcessHasMended`.

**Cost.** One more system call for each renewal, and no transaction.

**What was not chosen.** The server could add the slots itself when it mends the table. But it knows the deadline only rounded down, which leaves a hole, and another node on the machine may be the one that mends.
