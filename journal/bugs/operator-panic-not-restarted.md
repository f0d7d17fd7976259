# A node that panicked stayed down

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** SIGABRT or SIGSEGV ended the node with status 2, after which systemd does not restart it.

**Cause.** Go ends every panic and fatal error with status 2, which is also the program's status for bad input.

**Fix.** The program asks Go to end a crash with SIGABRT, and sets its limit on core files to 0, since a core would hold the secret. That holds under any supervisor.

**Test.** `TestACrashDoesNotPassForBadInput`. The script is `test/repro/operator-panic-not-restarted`.

**Cost.** A crash prints every goroutine before the process ends.

**Considered and left.** Another status for a wrong configuration would have broken what the manual promises of status 2.
