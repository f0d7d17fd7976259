# The journal

Each file here gives one design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry speaks of the code as it then was. [The documentation](../docs/README.md) describes the product as it is.

**Bugs are in [bugs/](bugs)**, one file each, with the cause, the fix and the test. The open ones are listed under [known issues](../README.md#known-issues).

If you read only five entries, take [call-as-one-value](call-as-one-value.md), [short-lease](short-lease.md), [standbys](standbys.md), [adopting-connections](adopting-connections.md) and [ledger](ledger.md).
*The specification* is what the product was first asked to do, and [the list of promises](../test/repro/promises.md) gives its points.

## Leases and fencing

- [short-lease](short-lease.md): How the lease came down to 30 ms, by moving renewals into processes of their own.
- [lease-length](lease-length.md): Why the lease lengthens itself, and why it used to be 160 ms.
- [warden](warden.md): A second process gives up the lease at once when its server dies.
- [kernel-gate](kernel-gate.md): How nftables stops a frozen server's packets at its deadline.
- [gate-without-commits](gate-without-commits.md): Why a packet on loopback renews the gate, and neither a transaction nor BPF.
- [when-to-report](when-to-report.md): How a member tells "they are gone" from "I was gone".
- [forgetting-a-stall](forgetting-a-stall.md): Why one stall that all machines share no longer lengthens the lease for minutes, and what that costs.
- [leeway](leeway.md): Why one stall lengthens a grant only to 280 ms, and the rest is a wait that a lost site drops.
- [common-stalls](common-stalls.md): Why the cluster waits when all servers are slow together.
- [one-time](one-time.md): Why the cluster has one time, whatever the machines' clocks say.

## Takeover

- [timers-in-our-own-faults](timers-in-our-own-faults.md): Why no end is cleared while its server reaches nobody.
- [one-barrier-between-owners](one-barrier-between-owners.md): Why no message of an old owner follows a claim, in a takeover or a drain.
- [standbys](standbys.md): A copy of each call's audio state brings the audio back without the store.
- [fixed-partners](fixed-partners.md): Standbys that stay when another server goes.
- [one-plan-for-a-site](one-plan-for-a-site.md): A survivor's plans, lists, routes and loans when a site goes, how its calls are dealt, and the round trips to the last claim.
- [warm-heirs](warm-heirs.md): The earlier choice against standbys.
- [audio-before-the-claim](audio-before-the-claim.md): Reopening the audio before the calls are claimed.
- [heirs-in-the-fence](heirs-in-the-fence.md): Naming an address's next holder in the fence, which saves a write.
- [announcing-early](announcing-early.md): Announcing an address while its holder is being written.
- [ownership-records](ownership-records.md): What a survivor reads, and how survivors divide the calls.
- [collector-in-a-takeover](collector-in-a-takeover.md): The garbage collector's part in the worst silence.
- [boot-storm](boot-storm.md): A takeover while all phones boot.
- [drains](drains.md): Drains that make before they break.
- [stalls-in-a-drain](stalls-in-a-drain.md): What stalls a busy server while a site is drained, and the large runs after that work.
- [outages](outages.md): Calls through an outage that outlasts a SIP transaction.
- [panics](panics.md): Keeping one call's panic from crashing each server in turn.

## Servers that partly fail

- [useless-servers](useless-servers.md): A server that keeps its lease but cannot reach its phones, or hangs.
- [bad-links](bad-links.md): Finding the server that is to blame for a bad link.
- [half-failures](half-failures.md): Removed addresses, flushed firewalls, frozen disks and unread logs.
- [standing](standing.md): One state for a server's health, in place of twelve booleans.

## Addresses and sites

- [bgp](bgp.md): Making a new holder's route outrank a frozen one's.
- [slow-moves](slow-moves.md): Addresses that take seconds to move, as in a cloud.
- [cluster-ipv6](cluster-ipv6.md): Fencing and moving IPv6 addresses.
- [fixed-address-silence](fixed-address-silence.md): Where the silence goes when addresses cannot move.
- [reinvites-of-a-site](reinvites-of-a-site.md): Which ends are last after a site's loss and why, and how carriers' turns are given out.
- [stranded-reinvites](stranded-reinvites.md): Saving a call whose re-INVITE went to a dead address.
- [ordinary-networks](ordinary-networks.md): Fragments, stateful firewalls and second interfaces.
- [sites](sites.md): Placing work by site, rack and segment.
- [cuts-between-sites](cuts-between-sites.md): Reacting quickly to a cut link or a lost uplink.
- [far-backups](far-backups.md): Keeping the backups of connections in another site.
- [new-calls-between-sites](new-calls-between-sites.md): The round trips from dialling to ringing, and what slows new calls after a loss.
- [far-moves](far-moves.md): Shortening the gap of a drain between distant sites.
- [switches-and-clouds](switches-and-clouds.md): Limits on ARP and on moves, DSCP, S3's credentials and mobiles that sleep for days.

## The store

- [ledger](ledger.md): Why calls are typed state in a log of their own, and not keys in etcd.
- [ledger-log](ledger-log.md): The Raft log under the ledger.
- [store-disks](store-disks.md): Proving that a member's disk is current before it votes.
- [store-histories](store-histories.md): Telling histories apart after a force or a restored image.
- [store-election](store-election.md): Electing early when the dead server led the store.
- [store-first-write](store-first-write.md): Fewer syncs and round trips before a new leader's first write.
- [store-timeouts](store-timeouts.md): Time-outs that follow measured syncs and round trips.
- [store-between-sites](store-between-sites.md): The store with two sites and a tie-breaker.
- [store-outcomes](store-outcomes.md): Learning the true outcome of a write that timed out.
- [holds-and-notes](holds-and-notes.md): Changing shared state in the same write as a call.
- [cluster-level](cluster-level.md): Letting two releases run side by side.

## Calls and routing

- [call-as-one-value](call-as-one-value.md): A call is one stored value and a step function.
- [answer-reinvites-locally](answer-reinvites-locally.md): Why each leg negotiates by itself.
- [ringing-calls](ringing-calls.md): Letting ringing calls ring on through a takeover.
- [order-of-requests](order-of-requests.md): Keeping our requests in order, and audio independent of an ACK.
- [telling-after-muting](telling-after-muting.md): Confirming a hold only once the audio is cut.
- [late-transfers](late-transfers.md): A transfer that its phone has given up in an outage.
- [who-is-there](who-is-there.md): Updating the caller ID after a transfer.
- [silent-and-declining-devices](silent-and-declining-devices.md): When to stop waiting for a device.
- [forwarding-loops](forwarding-loops.md): Stopping a loop of forwards through a carrier.
- [reading-numbers](reading-numbers.md): Turning dialled and received numbers into E.164.
- [tenants-and-privacy](tenants-and-privacy.md): Calls between tenants, and hidden numbers.
- [signed-calls](signed-calls.md): STIR/SHAKEN without holding up other calls.
- [fax](fax.md): Treating T.38 as a codec.
- [any-carrier](any-carrier.md): A trunk's prefix, headers, codecs and rate, and a route's weights.
- [emergency-without-the-store](emergency-without-the-store.md): An emergency call goes on while the store takes no writes.

## Phones and connections

- [adopting-connections](adopting-connections.md): TCP and TLS connections that outlive a crash.
- [moving-connections](moving-connections.md): Moving connections in a drain.
- [connection-as-a-machine](connection-as-a-machine.md): One state machine, and one way to move, for a connection.
- [dead-connections](dead-connections.md): Provoking a reset when a connection cannot move.
- [sip-websocket](sip-websocket.md): WebSocket that survives a crash in the middle of a frame.
- [browsers](browsers.md): Deriving a browser's ICE and DTLS state from one secret.
- [sleeping-mobiles](sleeping-mobiles.md): Waiting for a mobile that may wake at any server.
- [refresh-without-a-write](refresh-without-a-write.md): Refreshing a registration without the store.
- [nonces-without-shared-state](nonces-without-shared-state.md): Nonces that work on every server and cannot be replayed.
- [lamps](lamps.md): Busy lamps whose calls and subscriptions are on different servers.

## Audio

- [audio-engines](audio-engines.md): Sockets, a packet ring or nftables.
- [kernel-forwarding](kernel-forwarding.md): Forwarding settled streams in the kernel.
- [cheaper-notes](cheaper-notes.md): What SRTP's notes cost, and why there are no cells.
- [audio-hop](audio-hop.md): Carrying audio between two servers.
- [audio-under-load](audio-under-load.md): Audio on a machine with no idle core.
- [latching](latching.md): Deciding which source is the phone behind a NAT.
- [srtp-across-holders](srtp-across-holders.md): SRTP's counters when another server takes over.
- [one-stream](one-stream.md): Sending each party one SRTP stream.
- [direct-media](direct-media.md): Direct media, and host names in SDP.
- [ringing-tone](ringing-tone.md): When the cluster plays the ringing tone.
- [audio-from-another-address](audio-from-another-address.md): Hearing a party whose audio comes from another address than its SIP.
- [cut-from-one-carrier](cut-from-one-carrier.md): Moving a carrier's audio off a server that is cut from it.

## Menus, voicemail and the contact centre

- [scripts](scripts.md): How a menu or a mailbox survives a takeover.
- [prompts-digits-taps](prompts-digits-taps.md): Going on with a prompt, digits or a recording on another server.
- [spoken-prompts](spoken-prompts.md): Choosing the voice.
- [sound-files](sound-files.md): Keeping sound on the members' disks, outside Raft.
- [late-sound](late-sound.md): Why a server deletes its sound only for a receipt, and how late sound is merged.
- [queues](queues.md): Queues without a master.
- [recording](recording.md): One file for a call that changes servers.
- [rooms](rooms.md): Mixers that store nothing.
- [events](events.md): A stream of events that can go on at any node.

## Records and bills

- [billed-length](billed-length.md): One rule for the billed length around a fault.
- [bills-from-evidence](bills-from-evidence.md): Computing a bill and its doubt from the evidence alone.
- [bills-as-intervals](bills-as-intervals.md): Why a leg lasts until its end has our BYE, and how a heartbeat vouches for every end.
- [stalled-connections](stalled-connections.md): Knowing that a BYE waited in its connection.
- [reported-loss](reported-loss.md): Recording the loss that a phone reports in RTCP.
- [record-archive](record-archive.md): Moving records from the store to the members' disks exactly once.
- [refused-records](refused-records.md): Telling a bad record from a bad webhook.
- [bills-by-arrival](bills-by-arrival.md): Bills that do not depend on the order in which a call reads its messages.
- [echoes](echoes.md): When a 200 shows that a silent party is still there.

## Provisioning and operation

- [provisioning-as-a-table](provisioning-as-a-table.md): All provisioning as one immutable table.
- [features-in-the-directory](features-in-the-directory.md): One interface for groups, menus, parking and their like.
- [other-systems-exports](other-systems-exports.md): Importing the extensions of FreePBX, FusionPBX and 3CX.
- [called-number](called-number.md): Where a carrier's INVITE has the number that was called.
- [admin-trust](admin-trust.md): How commands trust a cluster and find a working node.
- [changing-the-secret](changing-the-secret.md): Changing the secret without dropping a call.
- [what-counts-as-working](what-counts-as-working.md): What the web page may show as working.
- [office-page](office-page.md): How the page's forms are made, and how two people's edits meet.
- [wallboard](wallboard.md): Today's counts for each queue, on a page that never passes old figures off as live.
- [lists-at-size](lists-at-size.md): Lists and exports with 600,000 phones.
- [names-used-again](names-used-again.md): Telling a thing from an earlier one of its name.
- [token-scopes](token-scopes.md): What each token may reach, and why hearing is a right of its own.
- [oldest-level](oldest-level.md): Why servers run only from level 3, and how older clusters open.

## Speed and size

- [where-the-time-goes](where-the-time-goes.md): The main job at full size on separate machines, phase by phase beside its limits, and what it found.
- [baseline](baseline.md): The commit against which later ones were measured.
- [past-runs](past-runs.md): The measurements of earlier commits, the failed runs too.
- [figures-at-level-3](figures-at-level-3.md): The manual's figures before level 4, with their seeds and commits.
- [call-rate](call-rate.md): The first measurements of calls a second.
- [store-throughput](store-throughput.md): Where etcd's time goes.
- [store-at-size](store-at-size.md): The limits of etcd's one apply loop.
- [ledger-at-size](ledger-at-size.md): The bottlenecks that came after the ledger.
- [ledger-window](ledger-window.md): A window that follows the round trip, cold links, and the leader's packets.
- [patched-saves](patched-saves.md): A call's bytes by kind, saves that send only what has changed, and the way from a list to its claims.
- [pacing](pacing.md): System calls, wake-ups and batching around a call's steps.
- [turns](turns.md): A busy call loop reads, runs and sends on a beat, and what that gained and cost.
- [cost-of-parsing-and-encoding](cost-of-parsing-and-encoding.md): What parsing, encoding and routing cost.
- [garbage-of-a-call](garbage-of-a-call.md): What a call allocates, what was removed, and why reusing a step failed.
- [overload](overload.md): Refusing excess calls early and fairly.
- [hundred-servers](hundred-servers.md): The rules that answered lateness with more work.
- [idle-cost-and-size](idle-cost-and-size.md): What an idle server costs, and what grows with the cluster.
- [memory-after-fences](memory-after-fences.md): A server that grew with every fence.
- [slow-starts](slow-starts.md): Clusters that started slowly on crowded cores.
- [separate-machines](separate-machines.md): What runs on separate machines showed.
- [cost-of-the-fixes](cost-of-the-fixes.md): What a release of fixes cost in speed.
- [cost-of-level-1](cost-of-level-1.md): What the changes of level 1 cost.
- [starved-clusters](starved-clusters.md): What a cluster does with less processor time than its calls need.
- [records-of-unreachable-phones](records-of-unreachable-phones.md): Why a record still waits two minutes for a phone that cannot be asked.
- [routes-and-plans](routes-and-plans.md): Routes and plans that are kept, and not rebuilt.
- [cost-of-level-3](cost-of-level-3.md): What the fixes of level 3 cost.
- [cost-of-level-5](cost-of-level-5.md): What the fixes of level 5 cost. [leads-level-5](leads-level-5.md) has what their testers left open.

## The shape of the code

- [server-parts](server-parts.md): Splitting the server into parts that own their state.
- [parts-of-a-call](parts-of-a-call.md): Splitting a call into parts.
- [shape-of-the-code](shape-of-the-code.md): Whether replacing special cases with rules left less code.
- [review-of-the-design](review-of-the-design.md): Whether a newcomer finds the place for a change.
- [style-review](style-review.md): Counts of methods, booleans and complexity beside an earlier release, and what to clean up next.

## Testing

- [simulation](simulation.md): The seeded simulation, and what it found.
- [lab-endpoints](lab-endpoints.md): Playing 60,000 phones beside the cluster.
- [lab-on-one-machine](lab-on-one-machine.md): Fitting 8,000 calls and twelve servers on one machine.
- [lab-audio-path](lab-audio-path.md): Making the lab's audio cheap.
- [lab-evidence](lab-evidence.md): What the lab's judge takes as evidence.
- [a-host-that-stalls](a-host-that-stalls.md): How late the lab may run on a host that stalls.
- [stricter-judge](stricter-judge.md): Five ways in which the lab passed bad runs.
- [random-faults](random-faults.md): Two hundred faults in a row.
- [merged-lab-runs](merged-lab-runs.md): What the lab found when new parts first ran together.
- [quick-ci](quick-ci.md): Running CI's stages side by side.
- [steady-ci](steady-ci.md): Strict checks that do not fail by chance.
- [trusted-lab](trusted-lab.md): A lab whose verdict can be trusted.
- [scenarios-at-level-4](scenarios-at-level-4.md): Every run of the large scenarios at level 4.
- [large-runs-after-the-speed-work](large-runs-after-the-speed-work.md): Every later run on 32 cores, the cost of a call beside the release, and what fills the machine.
- [scripts-at-level-4](scripts-at-level-4.md): All the scripts at level 4, and the regression that they found.
- [scripts-after-the-speed-work](scripts-after-the-speed-work.md): All the scripts after the speed work, and a large call that kept the loop.
- [scenarios-at-level-3](scenarios-at-level-3.md): The scenarios and the scripts at level 3.

## Independent checks

Each of these was made by a model that had not written what it checked.

- [audit](audit.md): A second recorder and checker, and its findings.
- [audit-runs](audit-runs.md): Every run of that audit on the first release.
- [audit-format-2](audit-format-2.md): The audit of the second release.
- [audit-of-sites-and-services](audit-of-sites-and-services.md): The audit of two sites, and of the calls that the cluster answers.
- [review-of-adoption](review-of-adoption.md): Whether an adopted TLS connection can reuse a record number.
- [review-of-the-ledger](review-of-the-ledger.md): The fence and the ledger's log.
- [outside-check-of-browsers](outside-check-of-browsers.md): The DTLS server, and calls from JsSIP.
- [outside-check-of-the-contact-centre](outside-check-of-the-contact-centre.md): Queues, recordings, rooms and events.
- [manual-trial](manual-trial.md): Following the manual as a new user.
- [newcomer-trial](newcomer-trial.md): Setting up two sites and an office from the manual and the page.
- Whether changed tests stayed as strict: [the first reading](changed-tests.md), and then [checks](second-reading-checks.md), [calls](second-reading-calls.md), [digits and bills](second-reading-calls-and-bills.md), [connections](second-reading-connections.md), [phones](second-reading-phones.md), [data](second-reading-data.md), [restore and members](second-reading-restore-and-members.md), [late fixes](second-reading-late-fixes.md), [level 1](second-reading-level-1.md), [level 2](second-reading-level-2.md) and [queues and bills](second-reading-queues-and-bills.md).
- [second-reading-level-4](second-reading-level-4.md): The changed tests, the proofs and the fixes of level 4.
- [second-reading-of-turns-and-gate](second-reading-of-turns-and-gate.md): Three faults that a reading and the audit found after the work on speed, the changed tests, and the audits.

## The limits of the promises

- [exceptions](exceptions.md): Each exception that can lose a call, a record or privacy, and whether it can be avoided.
- [reach-of-phones](reach-of-phones.md): What can still make a registered phone unreachable.
- [emergency-limits](emergency-limits.md): The limits that an emergency call can meet, and the test of each.
- Where the documentation promises less than the specification, and why: [takeovers](narrowed-promises-takeover.md), [calls](narrowed-promises-calls.md), [phones](narrowed-promises-phones.md), [bills](narrowed-promises-bills.md) and [the store](narrowed-promises-store.md).
- Suspected bugs, and what came of each: [takeovers](leads-takeover.md), [sites](leads-sites.md), [calls](leads-calls.md), [audio](leads-audio.md), [phones](leads-phones.md), [voicemail](leads-voicemail.md), [bills](leads-bills.md) and [the store](leads-store.md).
- What was tried for known faults: [bills](attempts-bills.md), [calls](attempts-calls.md), [centre](attempts-centre.md), [cluster](attempts-cluster.md), [data](attempts-data.md), [interop](attempts-interop.md), [moves](attempts-moves.md), [stalls](attempts-stalls.md), [tenants](attempts-tenants.md). [These leads](leads-level-3.md) were left at level 3.
