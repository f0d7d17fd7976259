# A BYE that was sent while its address was missing from the interface was billed to a later copy

**Found by** the lab, in one of ten runs of a cut-down `busy-programs`: seed 7210 on 4 cores, with 350 calls of which half hang up between 5.2 and 7.7 s.

**How it showed.** Three calls on healthy servers were billed 1.5 to 1.7 s too long. Both healthy servers logged that addresses were missing from their interfaces and had been put back, five of them in the same millisecond.
Each of the three BYEs was sent shortly before its address was put back, and was dated by a copy that came after that.

**Cause.** The calls on an address were not told of the time in which it was missing, so they took a BYE's later copy for its first.
Why the addresses went in that run was not shown. The kernel removes one 3 s after its last renewal, and the starved node may have held the kernel's lock on network settings, which the lab's nodes share.

**Fix.** The mover dates each absence (`cluster/address/presence.go`). That begins with the kernel's notice or the address's expiry, whichever is earlier, or else when the address was last seen. It ends when the address is put back or given up.
If it took 0.3 s or more, the server tells every server's calls and marks the next 4.5 s of messages as late (`server/health/removals.go`), as after [a slow hook](history-slow-hook-bills-late-bye.md).
A server without a lease tells nothing, because an heir may have served the address meanwhile.

**Test.** `TestSilentEndThatHangsUpWhileItsAddressIsMissingIsNotBilledUntilALaterCopy` and `TestTheTimeInWhichAnAddressWasMissing`.
The script `test/repro/expired-address-bills-late-bye` billed a call of 6.0 s as 7.5 s before the fix, and as 5.3 s after it. The lab's seed was not run again.
The script's first version renamed the interface to keep the address away. That showed nothing, since the server takes it for a deleted interface and begins afresh.

**Cost.** After such an absence each silent end on the address is probed, and each anchor reports once more. A silent end that hangs up in it is not billed for any of it.
A fixed address [is watched too](missing-fixed-address-bills-late-bye.md).
