# A cut between lone servers silences calls for 2 s

**Open. Found by** a model that tested whole clusters under faults, and had written none of the code.

**How it shows.** A cut between two sites that have one working server each silences the calls across it for over 2 s. The script saw this: 2.2 s of silence, against 0.35 s in the control.

**Cause.** severedSites (internal/server/health/split.go) needs two silent servers in the other site, and findSplit two on each side. So the cut is judged as any bad link, after 1.5 s and settleTime, and there is no third server for the audio to go by meanwhile. It was read.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/sites-cut-of-lone-servers-silences-two-seconds`, which is expected to fail.
