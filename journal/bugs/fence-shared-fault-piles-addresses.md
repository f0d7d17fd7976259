# The first server to recover from a shared fault was given every address

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** A switch took all ports down for 3 s, and one came back 0.4 s before the rest. That server held all 12 addresses 15 s later.

**Cause.** The second for which a fault must last counted from its start, although no server could have helped then.

**Fix.** It counts from when another server can take the address.

**Test.** `TestAFaultThatAllSharedCountsFromWhenAnotherServerRecovers`. The script is `test/repro/fence-shared-fault-piles-addresses`.

**Cost.** A server that does not recover with the others keeps its addresses for 1 s more. One that recovers over 1 s ahead of all others still gets their addresses, since those are silent meanwhile.
