# A carrier's pause costs it audio

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** With no fault, a carrier's pause makes it miss 0.2 s or more of the caller's speech. The script saw this: two or three re-INVITEs each, and a worst gap of 260 to 700 ms. With 140 ms between the sites it was 90 to 280.

**Cause.** the silence is taken for a cut (internal/media/relay/silenced.go), and the new anchor at the far server sends only once the owner has had the carrier's answer and has given its orders. It was read.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-pause-costs-strict-carrier-audio`, which is expected to fail.
