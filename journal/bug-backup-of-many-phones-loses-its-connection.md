# A backup of many phones loses its connection

**Found by** a run of all scripts.

**How it showed.** `stayline backup` of 600,000 phones exited with 1 and `http2: client connection lost`. The only node and the command shared two cores. It showed in one run; another passed, and a third ran out of time on crowded cores.

**Cause.** Not traced. The client gives a node up when a ping is unanswered for 2 s, and tries a single address only once. The node and the command each hold all provisioning but the music in one buffer, here of over 256 MiB, and growing that may stall either.
A test that read 280 MB into one buffer [failed once in the same way](steady-ci.md). Writing and reading one tenant at a time would bound both.

It is open.

**Test.** `test/repro/operator-backup-of-many-phones-not-restorable`, on two cores. It says "trouble" when this shows.
