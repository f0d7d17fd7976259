# What an idle server costs, and what grows with the cluster

## Problem

A hundred servers never finished starting on 32 cores. Part of that was [the fencing of slow servers](common-stalls.md). The rest is that an idle server
and its warden took 0.11 of a core among 9 and 0.16 among 25, and that the lease grew by 0.6 ms a server to spare the grantors. The aims were 0.05 of a core, and 30 ms with 100 servers.

## The roofline

On the virtual machine measured, a datagram that wakes its reader costs about 25 µs to send, and the wake-up as much again. A lease of 30 ms at five members is 667 renewals a second,
as many answers, and 133 changes of the kernel's gate. Two thirds of the warden's time is in those system calls, so **the warden alone needs about 0.035 of a core** there.
The aim of 0.05 takes fewer renewals, which costs silence. It is **missed**.

## Figures

Cores used, from `schedstat` over 5 s, with five separate members, 20 phones a server and one call. Each row is one run, on a machine with a load of 30 to 90. The changes were not timed one by one.

| Servers | Build | Server | Warden | Grantor | A server's thread switches a second |
|---|---|---|---|---|---|
| 9 | Before | 0.062 | 0.049 | 0.070 | 1,902 |
| 9 | Before | 0.064 | 0.048 | 0.071 | 1,903 |
| 9 | After | 0.059 | 0.055 | 0.074 | 1,509 |
| 25 | Before | 0.117 | 0.059 | 0.250 | 2,442 |
| 25 | Before | 0.109 | 0.054 | 0.239 | 2,434 |
| 25 | After | 0.078 | 0.049 | 0.128 | 1,465 |
| 34 | After | 0.089 | 0.055 | 0.185 | 1,601 |

The second run had one false takeover, which was not traced. The 34 servers started on 11 cores in 16 s with none, and half of them kept a lease of 30 ms; the longest was 51.

## Changes

| Change | Its target's share of the profile with 25 servers |
|---|---|
| From 16 servers on, a grantor wakes once a millisecond and judges once for each batch | 28% of the grantor, and 13% of each warden |
| The warden then reads all the answers together | 12% of the grantor |
| A filter on the packet rings | 8% of the grantor, whose every answer woke an audio thread |
| Pings, and an idle server's probes, are no more than among twelve servers | 6% and 15% of the server |
| Pollers wake together, and the music's ticker rests | Part of the 23% in Go's scheduler |

A suspicion, and its end, each sent a status to every server. With 100 servers that all renew a little late, a grantor on the virtual clock sent 103,450 statuses a second for 5,000 renewals,
even without the ends. It now sends under 7,500.

## Wrong guesses

- I expected the grantor's look at every server to be its cost. That was 3%; the rest is wake-ups and sends.
- A fifth fewer thread switches gained nothing measurable with 9 servers.

## A hundred servers on one machine

`hundred-servers` ran on a machine of 32 cores that did nothing else, three times each with fcf2955 and eb5b138, alternately. **None of the six clusters was ready within the lab's two minutes.**
Each run took 3,681 to 3,815 s of processor time, which is nearly all 32 cores, and the builds hardly differed. So the idle cost among 34 servers, which would be 15 cores for 100, does not predict the start. [The causes](hundred-servers.md) were found later.

## What is left

- At this rate a grantor needs about half a core with 100 servers. The shorter lease doubles a large cluster's renewals.
- Each address's choice of backups ranks every server ten times a second, which is 5% of a server among 25.
- An idle member takes 0.15 to 0.33 of a core, mostly in wake-ups. That is more than a server.
