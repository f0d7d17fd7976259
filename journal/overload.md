# Refusing calls in an overload

## Problem

A server refused new calls only once every save had taken over 2 s, for 2 s in a row. At 3,600 attempts a second on three two-core nodes, admitted calls
waited 6 to 8 s, and with full disks callers timed out. Each refused call was parsed, queued and challenged on the loop that ran the others.

The aim, at three times what the cluster can admit: 99% of the excess refused within 100 ms, admitted calls set up within 500 ms at p99 and at 90% of the best rate,
other tenants served, and no call lost or misbilled, also through a crash.

## Design

**What to measure.** The bottleneck may be this server's loop, another server's, or the store. The time from admitting an INVITE to its first response spans all
three, and the holder sees both ends of it, so no message is needed. A window bounds the calls in that span, and follows their mean time.
We did not use the age of the oldest call: one call that was placed on a dead server would then shut everyone out.

**When to refuse.** A fixed deadline in the queue cannot be both short enough for quick refusals and long enough to ride out an election. A stall and an overload differ in that
set-ups go on in an overload, and the queue grows all the same. Two growing ticks of 100 ms took a burst of 500 calls for an overload, so it is three.
The price is that the calls of the first 0.3 s are refused slowly.

**Whom to refuse.** The tenant that has had the fewest calls goes first, and the one with the most is refused first. That needs no estimate of the capacity.

**Before the challenge.** A refusal after the challenge costs four messages in and a digest. But anyone can name a tenant in an unsigned INVITE, so those must not use up its share.
Each tenant therefore has a fraction of its INVITEs challenged, and only signed ones move that fraction. While a tenant is being refused, a stranger can tell its domain from an unknown one.

**Retry-After.** It tells a carrier to send nothing at all, for any tenant. Trunks get 0, and phones 1.

## What went wrong on the way

| Attempt | What happened |
|---|---|
| The fraction followed admitted over offered calls, tick by tick | It swung with each resizing of the window. A model with a 150 ms store set up 806 of a possible 1,000 calls a second. It now follows the smoothed rate served. |
| The quickest set-up of the last 10 minutes as the baseline, and a least window of 8 | On a machine that others kept busy, 9,100 of 56,000 calls were set up while the cores were mostly not ours. A store that became slow would have done the same. The baseline is now 5 to 10 s old, and the least window 64. |
| Light tenants were refused at four times the short queue, and then thinned | In a surge, other tenants had 80 to 94% of their calls served. With room for twelve times and no thinning it was 99.8% or more, though on a quieter machine. |
| The queue was bounded only by its length | With all tenants over their share, a call of the lowest priority sat until it was pushed out. 93.5 to 96.1% of refusals were quick, and set-up p99 was 657 to 709 ms. Heavy tenants' calls now wait 50 ms at most, which cured it in the model and hardly changed the real figures. |
| A call whose first write came too late was deleted without a record | The simulation holds that every stored call has a record. It now gets one. |
| A later copy of an INVITE counted as new | After an outage in the lab, two callers had 503 while their callees rang. We did not trace those calls. All copies now share the first one's deadline, but it has happened again since, so that was not the cause or not the only one. |

## Results

The current figures are in [Performance](past-runs.md#overload). Three earlier runs of 15 s, alone on the machine and before the bound of 50 ms, offered three times 1,800 to 2,200 calls a second:

| Excess from | Set up, of the best rate | Set-up p99, ms | Refused within 100 ms |
|---|---|---|---|
| All tenants | 128; 116; 99% | 709; 657; 695 | 93.5; 96.1; 94.9% |
| One tenant | 130; 113; 95% | 454; 441; 453 | 97.9; 99.1; 99.1% |
| One tenant, with a crash | 108; 93; 85% | 635; 434; 490 | 98.3; 98.4; 98.9% |

Each crash there billed 27 to 30 calls over 1 s short. The benchmark sends no audio, and we take it that they hung up before their paced re-INVITE could show that they had
outlived the fault. With the re-INVITEs paced over 0.6 s in place of 1 s, none was.

With a full disk under every member, all 109 calls that were not set up got 503.

`busy-tenant` passed on one fresh seed. `outage-at-peak` refused no call wrongly on one, but **failed**: two servers were fenced as the majority returned, and two outbound
calls had 503 while a trunk rang. Our guess, not checked, is that their phones gave up a connection during the outage, and its INVITE was delivered afterwards as new.
A second run of each was void, since the host starved the machine, and both failed.
