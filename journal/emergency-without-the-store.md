# An emergency call goes on without the store

**Problem.** Every step of a call is stored before it is sent. With the members' disks full or hung, the leases still hold and audio still flows, but a call to 911 reached no carrier.
`test/repro/calls-emergency-needs-the-store` shows that on b9838188. An earlier page had [declared it impossible to fix](bugs/emergency-call-needs-the-store.md).

**Design.** `server/spool` stands between the owner and the call store, so that neither the call nor the owner has a second way to run.

1. An emergency call's write goes to the ledger as ever. With a healthy store nothing else happens, and the call is saved before its answer.
2. After 1.5 s with the lease and without an answer, the spool sends the write to every other server. Once one has confirmed it, the spool answers the write itself. Later writes go the same way at once, and are merged while they wait.
3. When the ledger has them all, the copies are withdrawn.
4. If the server is lost and the ledger has an older version, the heir takes the copy in its place. If the ledger has none, every server tries to admit the copy. The ledger lets one, which then claims the call under epoch 2.
5. For a call that the ledger has never had, each server also keeps a sealed record on its disk, without waiting for that. A later incarnation stores it if the archives and the ledger have nothing under that id.

A new call goes ahead only on the server that holds the address to which its INVITE came. That server must have issued the INVITE's challenge since it got the address, or have held the address for 32 s. So no other server has had the INVITE.
For that reason an emergency call now starts where it arrives, also on a server that drains.

**Options.**

| Option | Outcome |
|---|---|
| Send at once, and never wait | Not built. It gives up "saved before its answer" for every emergency call, to spare 1.5 s in a rare fault. |
| Keep only a record, on the server's disk | Not enough. A server that alone cannot write is replaced after 3 s, and its unsaved call would die with it, where the caller's next INVITE used to reach the heir. And that disk is often the one that hangs. |
| A new id for the unsaved call, so that two owners are impossible by construction | Not built. The first write is already on its way under the old id, and would give a second record. |
| Copies on the other servers, and the record on the disk | Chosen. |

**What failed on the way.** The numbers are from seeds of the simulation with one emergency call, a ledger that saves nothing for 2 to 8 s, and up to four other faults. Each row adds to the one before.

| Version | Seeds that broke a promise |
|---|---|
| Copies are sent, and not confirmed | 15 of 500 |
| Keepers pass copies on to servers that have joined since. Those had answered the carrier's 200 with a BYE. | 27 of 1,000 |
| The step waits until one server confirms. A server that was cut off had called the carrier in the rest of its lease, and its copy reached nobody. | 17 of 1,000 |
| A look-up remembers the copy that it began with. The ledger's "no such call" could be older than the admission. | 10 of 1,000 |

Of those ten, nine had two servers. In the four that were traced, of 1,500 seeds, three had lost every server that had a copy, and in one the judge had ended the run too soon. The simulation has no disks, so its seeds now leave two servers standing.
One of 3,000 such seeds still had two owners: the address had moved in the 1.5 s, and its new holder had begun the call too. The rule for a new call is now checked at the end of the wait, and not at its start.

Two wrong guesses cost less. A drain marks every save as an offer, so an offer cannot mean "only the ledger may answer". And the takeover reopens audio before it claims, so the copy must replace the listing, and not only the claim's value.

**Measured** with three nodes as processes, by the script: the call connects in 1.8 s with hung disks and with full ones. Its one record is right to 0.1 s, also when its server is killed during the call or after it.

**What is left.**

- While the store takes no writes, nobody takes a lost server's calls over. An unsaved call waits for that as a saved one does.
- A handover that was begun just before the store stopped holds up its call's signalling, as it does for any call.
- The events of an unsaved call, and its place in the limits, come when the store is back. Its other legs pass the limits until then.

## A lost server that cannot be fenced

One full disk and one crash stop the store, and then nothing can be fenced. These are the steps of a call, and what each waited for.

| Step | It waited for | Now |
|---|---|---|
| The challenge, on TCP or TLS | The lost server, as a backup of the connection | One lapsed backup is excused after about 4 s. |
| Whether it is an emergency call | The store, for a feature server's | One function routes it. |
| Its first save | Nothing, after 1.5 s | The same |
| The carrier's anchor, and the INVITE | The lost server, if that had the trunk | They leave from the call's own server. |
| The trunk's registration | Any write of the trunk's record | Only a new epoch or Contact waits. |
| The answer and the audio | The lost server, if it died while the call rang or talked | The call dials anew, or sends a re-INVITE. A call whose audio still passes [stays where it is](bugs/calls-emergency-call-cleared-by-needless-bypass.md). |
| The BYE | The lost server, as a standby of the anchor | It waits 0.6 s. |
| The record, the events and the recording | A disk of a server's, for the record alone | Any server's or member's disk has all three. |

With three real nodes, one full disk and one killed server, the carrier got the call after 1.8 s on UDP and on TCP. Before, it got none.

**The trunk's server.** One option was a last resort in the hunt that dials from home. It would not have mended a call that rings or talks, nor its anchor. So the owner shows the call another view, in which the reported servers' addresses are lost fixed ones, and the existing repair does the rest. A report can be taken back, but that is safe here: the call keeps its owner, and only leaves an address that may still work.

**The backup.** The holder must never go on without a backup whose old marks an heir could use, since TLS would then repeat a record number.

| Option | Outcome |
|---|---|
| Excuse a reported backup as a fenced one is | Wrong. A report is taken back if the server returns before its fence, and the heir would then trust it. |
| Tell the other backups | With two servers there is none, and an heir may reach only the excused one. |
| Void a replica at any lapse of its lease | Not built. Stalls of 30 ms are common just when a holder dies. |
| A replica is in doubt after a lapse of 3 s, and the holder excuses only after a longer one | Chosen. A backup cannot tell a cut from an outage of everybody, so [it asks the grantors](bugs/phones-lone-backup-refused-after-outage.md). |

The holder goes by how long the grantors have not heard the backup. A grantor that has just restarted does not say that, so a backup that held a lease by its last run and was cut from the others could be excused too soon. Harm would also need the store to take no write and the holder to be lost. No test covers that.

A call whose own server is lost, or a phone whose only address is on the lost server, still waits for the store. Either needs a new owner, and only a write can give one.

## When no place is left for the record

At first only the owner wrote the record to its disk, and the loss of every server with that one disk was called unavoidable. Writing the proof showed that it was not, since the other servers have the copy, and disks. Each now writes the record too.
A server that was lost early has an older version, so its file waits a minute for the owner's. If the owner's never comes, the record ends where that version does. `TestAnUnsavedCallsRecordOutlivesEveryServerOnAnyDisk` plays both cases.

A record is still lost if the store takes no write, no disk of a server or a member takes one, and every node is lost before any of them works again. No design that lets the call go out can keep it. Take two runs with those faults, one with the call and one without. No disk has taken a write in either, and all memory is gone in both. So the cluster that starts again is the same, and makes the same records. It must make none in the second run, and so makes none in the first.
The only other rule is to send nothing before some disk has the call, and then nobody reaches the emergency service in such a fault. That is worse than a missing record, which the carrier still has.
