# Backups of connections in another site

## Problem

With 70 ms between two sites, 5 ms of jitter and 1% of loss each way, the loss of one site reset 83 connections and lost 1 of 39 calls (`test/repro/sites-far-backups-dropped`).
A backup had 80 ms to confirm a mark, so one lost packet had a far one dropped and rested for up to a minute. Nothing made any backup a far one in the first place.

## What each limit follows now

Each link takes the shortest of its own exchanges as its round trip R. The shortest is used, and not a mean, so that a backup which stalls cannot earn more time by stalling. If a way gets longer, its link fails once and the next measures anew.

| Limit | Before | Now |
|---|---|---|
| A backup is late | A mark has waited 80 ms, or half a lease | It has confirmed nothing for that long and 5 R |
| An empty batch follows an unconfirmed one | Every 5 ms | Every R/4, and at least 5 ms |
| Marks in flight while a backup is filled | 64 | Four times as many after each part that took under 2 R |
| An heir waits for other live backups after the first offer | 80 ms, or half a lease | That and 5 times the longest R that its node has measured |
| TLS handshake; each batch to an heir; all of a fetch | 1 s with the connect; 1 s; 3 s | Each has 5 R more |
| TCP connect | 1 s | The same, since the kernel would repeat its SYN only then |
| Phones wait for backups that none can replace | 5 s | The same. It follows the time in which a bad link is decided, and now also holds for the last far backup. |

Batches are cut at 64 marks, so that a link which carries a whole adoption shows progress. The links ask for BBR. That is this machine's default, so its gain was not measured.

## Where backups go

| Option | Why, or why not |
|---|---|
| One far and two near | When the far one crashes, phones either wait for a dial, a fill and a write, or go on with marks that a site's loss would take. Not built. |
| **Two far and one near** (chosen) | One crash costs neither. It doubles the marks between sites. |
| Four, of which any three confirm and any two serve an heir | A lost backup would cost no write at all. But a cluster of four servers could no longer lose three. Not built. |

An address that cannot follow to the other site keeps near backups, since a far one would cost each message R and save nothing.
A new holder's first backup is a far one, so no mark is confirmed that its site's loss would take.

## What a far backup adds to a call's set-up

One round trip for each end on a connection: the challenge waits for its mark, and so does the INVITE to the callee. These are medians from dialling to ringing in `two-sites`, before its first fault, in one run with 665 calls. The store's crossings are in all four.

| Caller, callee | UDP, UDP | Connection, UDP | UDP, connection | Both on connections |
|---|---|---|---|---|
| ms | 271 | 329 | 342 | 519 |

The last column has only calls between phones, which may be in different sites, so it does not compare with the others. We found no safe way to save either round trip.

| Option | Why not |
|---|---|
| Send once a near backup has the mark | A site's loss would reset each connection that was written to in its last round trip, and those are the ones in calls. |
| Do not challenge an INVITE on the connection that registered | It saves a round trip to the phone as well. But behind a proxy or a PBX many users share one connection, and one could call as another. |
| Let an heir make the same challenge again, so that it needs no mark | Its segment acknowledges the INVITE, which the phone would then not repeat, and [the gate may not change that field](bugs/phones-write-acknowledges-unmarked-bytes.md). |
| Mark the callee's INVITE while its call is being stored | An heir must send what a mark has, and would ring for a call that the store had refused. |
| Keep the far marks at the tie-breaker | It saves only what that is nearer, and puts every mark on one small machine. |

## A site that has been set aside

A site that is drained, or fenced for a cut, still inherits when the other is lost. But its servers were no backups, since phones wait for the slowest, and an heir went round a cut only to a keeper that had been fenced for that cut.
`test/repro/sites-second-fault-resets-connections` shows both. With a member lost during a cut, the majority changes sides: 98 connections were reset and 6 of 34 calls lost. With one site drained and the other lost, it was 92 and 2 of 35.

The rule is now that backups follow what can inherit, and not what is fit for work. Where no server of another site is fit, two unfit ones there are backups all the same. And every dial between keepers tries each member too, once the direct way has failed or has had 200 ms and 5 R.
Two servers with leases each reach a majority of the members, so one member reaches both.

| Option | Why, or why not |
|---|---|
| Only the heir goes round a cut | It mends the loss of a member, whose site lives on. It does nothing when the working site is lost. Kept, since it works at level 1. |
| A holder tries the members one after another | A view does not say where a member is, and each wrong one costs 1 s. |
| A member passes a holder's greeting on, as it does an heir's | Each way that works would make a replica under the same name. And gob numbers its types by process, so the member's greeting and the holder's batches can clash. |
| **A member passes bytes, and the holder shakes hands through it** (chosen) | Only the first way to finish is greeted. It needs level 2. |

A link through a member is replaced every minute, which finds the direct way again. Phones do not wait for a backup that is set aside to be filled, so after a cut's fence the marks are in one site only until the fenced servers have rejoined. That took 5 s in one run.

**Why calls were lost, and not only connections.** We guessed that the heir cleared them. It cleared none. Each lost call had an end that sent a re-INVITE, UPDATE or REFER into the dead connection, reconnected, and did not send it again.
It hung up 32 s later on its own time-out, as RFC 3261 §12.2.1.2 tells it to, while its audio flowed. No server has that request or, under TLS, the keys to read it. So such a call can be kept only by keeping its connection.

## Slow disks

When a server dies, each holder that had it as a backup keeps its phones waiting until the store names it no more. That was a read and then a write, and on slow disks a read waits for a sync too. Phones that get no answer to a keep-alive for 10 s reconnect.
The read showed that the holder hears the store, so that one which is cut off does not spoil its heir's marks. Only a roster without a working backup can do that, so only that one still reads first. An heir reads the address together with the roster, which saves a round trip after a site's loss.

With syncs of 2 s at two of three members, that read still kept an adoption waiting for 14.1 s. But the last holder can have written nothing since its fence, so any member that has reached that revision may answer. Adoption then took 62 to 148 ms in three runs.

Writes remain. Phones of healthy servers waited about 4 to 8 s for theirs, and an heir sent nothing new for 16 s, probably since its roster queues behind the fence and the address and must then be written again.
One or two of 2,000 phones still reconnected, in three of seven runs.

So from level 1 a holder goes on without one backup as soon as that is fenced, which saves it the second write. Distrusting every fenced backup would be simpler, but after an outage all are fenced. Since at most one is excused, and never the only one, an heir is safe with any live backup or with the newer of two fenced ones.
The price is one case that used to be adopted: the holder and all backups but one have crashed, and that one is fenced.

The heir's 16 s were then traced to four writes in a row, of 4 s each: one that was in flight, its write of the address, a roster that failed since that had changed the address's revision, and the roster again. Its phones gave up after 10 s.
From level 2 the roster does not depend on the address. An address leaves its holder either by a fence, after which none of the holder's writes applies, or by the holder's own write, which now also changes a key of its own. The roster depends on that key, and goes beside the write of the address. The heir's phones then waited 2.2 and 4.0 s in two runs.

| Option | Why not |
|---|---|
| Write the address and the roster in one transaction | Trunks wait for the address, and the roster for the adoption. |
| No condition, and rely on the order of one session's writes | The roster is submitted from another goroutine, which could come after the address had been given away. |
| Go on with the last holder's backups, and write nothing | One that cannot be reached could later offer older marks. Only the store can strike it out. |

Before that, one phone still reconnected in two of twelve runs, 17 to 20 s after the loss. No server logged a reset. We guessed at a request without a response for 10 s, and built a 100 Trying after 3.5 s (RFC 4320). One phone then reconnected in two of six runs, about 1 s after the disks had recovered. So that was not kept then. [It was right](bugs/slow-disks-reconnect-a-bystander.md).
