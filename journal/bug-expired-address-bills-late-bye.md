# A BYE that is sent while its address is missing from the interface is billed to a later copy

**Open.**

**Found by** the lab, in one of ten runs of a cut-down `busy-programs`: seed 7210 on 4 cores, with 350 calls of which half hang up between 5.2 and 7.7 s.

**How it shows.** Three calls on healthy servers were billed 1.5 to 1.7 s too long. Both healthy servers logged that addresses were missing from their interfaces and had been put back, five of them in the same millisecond.
Each of the three BYEs was sent shortly before its address was put back, and was dated by a copy that came after that.

**Cause.** The kernel removes an address 3 s after its last renewal. Probably the starved node held the kernel's lock on network settings, which the lab's nodes share, and so held up the others' renewals. That was not shown.
Whatever removes an address, the calls on it are not told of the time in which it was missing, so they take a BYE's later copy for its first.

**What was tried.** Nothing was built. `floating.keep` knows when it last saw the address. The time from then until it is put back should be told to the calls, as [a slow hook's](bug-history-slow-hook-bills-late-bye.md) is.

**Test.** `go run ./cmd/stayline lab run scenarios/busy-programs.yaml --seed 7210`, which mostly misses. No test shows it every time.
