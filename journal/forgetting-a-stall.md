# Forgetting one shared stall

## Problem

A slow renewal [lengthens the lease](short-lease.md#following-the-delays) for five to ten minutes. One stall of under 0.1 s on a shared host put all 24 idle servers at 160 ms, and the next loss was reported after 172 ms, not 30.

## The rule

A grantor that has heard no server for half a lease reports nobody for the next 160 ms, whatever their leases. So a lease of up to 160 ms adds nothing against a stall that the grantors share. It saves no audio either, if the server stood still too.

A grantor now says when it has just woken, which needs level 4. A stall is kept for only 2.5 to 5 s if all of these hold:

- The server's holder stood still itself.
- A majority of the grantors have just woken, and suspected nobody before they stopped.
- No other such stall came in the last ten minutes.

Every other stall is remembered as before. Forgetting every first stall would be simpler, but a machine that stalls alone would then pay with two false takeovers and not one.
The model of leases is unchanged, since only the length that a holder asks for differs, and no safety rests on that.

## Gain and cost

These are from the lease's virtual clock, with eight servers, five members and two stalls 6 s apart. It was not measured on real machines.

| | Every stall remembered | One forgotten |
|---|---|---|
| The lease 6 s after a shared stall | 148 to 160 ms | 30 ms, and a lost server is quiet within 36 |
| False takeovers: both stalls begin within 16 ms on all machines, 150 seeds | 0 | 0 |
| Both begin within half their length, which is 40 to 150 ms, 80 seeds | 6 | 8 |
| The first begins at once, and the second up to 80 ms apart, 80 seeds | 0 | 17 |

**So it is not free.** We first believed that it was, from the first row of takeovers alone. The second row read 10 until a stall that made a server suspect was no longer forgotten.
The last row cannot be closed by any rule that forgets: the long lease happened to cover a later stall of another kind. The cluster is then as exposed as one that has never stalled.

Forgetting was chosen because a false takeover loses no call and costs one server's callers one short gap, while the long lease adds 130 ms to every real loss for minutes. To remember every stall again, have `Status.Woke` never be set.

## Later

A tester showed the last row on real machines, with stalls 7 s apart. The stall is [now kept for 15 to 30 s](bugs/gray-forgotten-stall-replaces-healthy-server.md).
A stall of 1.5 s or more [is no longer remembered for minutes](bugs/gray-first-long-stall-keeps-lease-long.md).
