# A review of the design

A model that had written none of the code picked three plausible changes, and looked for the place of each. It did not make them.

| Change | Where it goes | One evident place? |
|---|---|---|
| A ring group that begins with another member for each call | The setting in `directory.Group`, and the order where `call/routing/target.go` turns a group into a target. `call/hunt` rings whatever order it gets, and the target is saved with the call. | **Yes.** No recovery code is needed. Ringing the member who has been idle longest is another matter: no part keeps state across a group's calls. |
| A third kind of sink for call records | A file in `records/sink`, a line in its `Open`, and a setting in `base/config/records.go`. The archive sees only `archive.Sink`. | **Yes**, but the files that hold sinks' secrets are listed again in `config/load.go` and `doctor/files.go`. |
| Racks: keep an address's heir and its backup out of its holder's rack | A field of `cluster.Server`, then `plan.candidates` for heirs and `appointer.choose` in `sip/marks` for backups. | **No.** Two functions rank servers, each by its own rule. They have already drifted once: only the first knew of limping servers. One ranking in `cluster` would serve both. |

The takeover can be read in its own package, and its effects are one struct. `server.Server` and `call.step` are no longer among the large types.

## Types that still gather several jobs

| Type | Methods, fields | Jobs |
|---|---|---|
| `owner.Owner` | 71, 9 | Admitting, stepping and saving calls, and also their anchors, muting, claims, handovers, the joining of transfers, and lamps. It is the old server's shape at a smaller size. |
| `registrar.Registrar` | 46, 19 | REGISTER, a queue of writes, expiry and keep-alives, retired addresses, and ports that a NAT reuses |
| `relay.Relay` | 36, 24 | Ports, anchors, routes, music, reports, probes of links, and its own starvation |
| `node.incarnation` | 24, 28 | Wiring, and also the order in which an address is held. `sim.incarnation` repeats part of that, so a change to it is made twice. |
| `harness.harness` | 54, 17 | The lab's cluster, disks, faults and targets |

`liveness.End` has 48 methods and 6 booleans, but one job.

## Words

Of the private words that were listed, `hush`, `crowd`, `lot`, `Heard` and `witness` remain in the code. These are private too:

| Word | Where | The field's word |
|---|---|---|
| site | `sip/transport` | service address; a site is elsewhere a data centre |
| parcel, shipment | `sip/transport`, `server/holder` | connection state, batch |
| tenure, appointer, bequeath | `sip/marks` | term, backup selection, hand over |
| roll, seat | `store/replica`, `store/quorum` | configuration, member |
| sympathy, excuse | `cluster/lease` | hold-down, grace |
| limping | `server/health` | degraded |

Several words mean more than one thing. A *holder* has a lease or an address. A *replica* is the ledger's log or a copy of marks. A *mark* is a connection's state, a socket's label or a snapshot's place in the log.
A *seat* is a member's or a phone's. A *lane* belongs to the audio engine, the ledger's session or its client. A server, and an end that sends no audio, are both *quiet*.
