# When a grantor may believe silence

## Problem

A grantor that was frozen or cut off sees every grant run out. If two such grantors wake together, the first server to get its lease back
fences all the others. The grantor has to tell "they are gone" from "I was gone", without slowing the case in which 11 of 12 really are gone.

## Options

Worked through on paper, and only the last was built.

- **Notice its own stalls, with a pulse.** That covers a freeze and misses a partition, in which the grantor runs on time and hears nothing.
- **Hold back when most servers lapse at once.** That is the very case in which the last server must fence the rest.
- **Count only time in which some server with a lease is heard.** When three shared nodes are cut apart, each grantor still hears its own
  server for one more lease. That is just long enough for the others' grants to run out, and the report would go out on healing.
- **Report only after an unbroken lease of hearing servers that hold a lease** (chosen). A break is half a lease. One rule covers a freeze,
  a partition, a lost majority and a stale member list, and it needs no pulse and no traffic between grantors. One survivor is witness enough,
  and with no survivor there is nobody to report to.

On a virtual clock, stalls of all five machines from 10 to 470 ms fence nobody, and the last of 12 servers has the other 11 quiet within the lease plus 6 ms.

## A deaf server

Its renewals arrive, so its grant never runs out. Reporting it for saying that it holds no lease takes up to three leases: one to lapse, one to keep
saying so, and one for the last grant. Instead a holder sends only probes to a grantor that has missed five answers. The takeover
comes after 1.5 leases, and the same probe is the handshake that makes replays to a restarted grantor useless.

## Two changes of members within one lease

"The next change waits until a majority has installed this one" is not enough if installing is immediate. Add a fourth member and remove the first,
and {0, 1} of the old list has no member in common with {2, 3} of the new, while the old lease still runs. A grantor therefore records a list as installed
only when its grants under older lists are over. The model fails without that (`WITHOUT_OUTWAITING`).

## Two mistakes

**A stretch that fed itself.** A slow renewal lengthens the lease for 5 s. I measured slowness as the time between two rises of the deadline. When a stretch
ends, the deadline stands still until the shorter lease catches up, which read as a slower renewal: one stall of 120 ms left a lease of 440 ms six seconds
later. Slowness is now the age of the last renewal that a majority granted.

**Three seconds after a restart.** A restarted grantor first assumed the longest lease that any server may have, 3 s, and shortened that when it heard from
the server. A dead server is never heard. In the simulation, restarts in a row kept an address unserved for 4.4 s (seed 7031). The lease is now in the server's
entry in the store, and the assumption is four times that.

## A fence that waited out the stall

A server whose writes hang for 3 s asks to be replaced, and the request counts only while no other asks. But heartbeats are up to a second apart, so when the whole store stalled, the first to ask was alone for a moment.
Its fence hung with every other write, and struck a healthy server as the store came back. A survivor now ignores requests while a write of its own has lately waited a second: in a common stall it has waited two by then.
