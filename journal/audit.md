# An independent audit

## The problem

The lab was written together with the server, so the two could share a misreading of SIP or of a promise. `audit/` is a second recorder and checker.
It was written from the ten promises, `docs/` and `--help`, before any of the server's or the lab's code was read. Like the rest, it is a model's work.
[audit/README.md](../audit/README.md) says how to run it. [The runs](audit-runs.md) and [the review of changed tests](changed-tests.md) have files of their own,
and so has [the audit of format 2](audit-format-2.md), with the findings from A64 on.

Three choices did most of the finding:

- **Parties are told when the next fault comes**, and a third of their pauses end within 3, 30 or 200 ms of it. A1, A3, A13 and A15 each need a request in flight at a fault.
- **Faults follow one another on one cluster**, about 10 s apart. A14 needs two servers that have just rejoined, and A12 one that has just restarted.
- **Every audio packet names its sender.** A12 was one packet in a run of 2,027 calls.

TLS, SRTP, second flows, new dialogs and changes of members came later, from the documents too. The server has its own TLS record layer and SRTP transforms, and both move between servers,
so those were the suspects. They were sound. The faults were in the two features that looked simplest: a second flow (A49) and a new password (A46). Each worked through one fault and failed through two.
The worst of them, A57, was luck: the kernel happened to give one phone the port that another had just lost. A real NAT does that far more often, and the recorder now does it always.

A made-up history shows that a rule can fail, but not that the recorder would see the fault. So three servers were built with one line broken, and each ran for 30 s of drains:

| Broken | Found |
|---|---|
| A moved TLS connection forgets a half-received record | 27 connections broken without a loss. Only the phones that halt in mid-record can show this. |
| It repeats one record number | 137 records that could not be read |
| An heir forgets the rollover counter of an SRTP stream that it sends | 1 stream that was not authentic. Since A48's fix the cluster's streams wrap only after 11 minutes, so no run can show this now. |

## The promises

| Source | Promise | Checked by |
|---|---|---|
| P1 | A saved call's audio is back within 5 s if a majority and one server survive | Runs |
| P2 | A drain leaves a gap under 200 ms | Runs |
| P3 | One owner epoch for each call, registration and trunk | Runs: senders on the wire, doubled packets, CSeq, `calls`, the carrier's registrar |
| P4 | A server cut off from the majority stops within its lease | Runs, against four leases, since a lease can grow that far |
| P5 | A registration answered 200 stays reachable | Runs |
| P6 | Exactly one record a call; nothing registered or billed twice | Runs |
| P7 | A takeover corrupts no sequence number, costs one re-INVITE an end, and swamps nothing | Runs, one with up to 1,589 calls on the lost server |
| P8 | After a pause or blip the old owner sends no audio and no BYE | Runs |
| P9 | A moved address causes no rush of registrations; REGISTER never gets 503 | Runs |
| P10 | Old and empty disks catch up, and nothing confirmed is lost | Runs, by records, imports and calls; unsynced writes are dropped only on separate machines |
| calls.md | Hold, a new audio address, and blind and attended transfer survive a takeover at any step; ringing calls get 503 and CANCEL; every end is cleared | Runs |
| calls.md | Codecs, late offers, PRACK, UPDATE, session timers, DTMF; the listed bends are the only ones | Reading |
| calls.md | After an outage each end is asked, nobody is rung for a missing one, and a request over 32 s old is dropped | Runs |
| calls.md | An end whose re-INVITE went to a lost fixed address gets a new dialog, by `Replaces` or by calling back | Runs |
| calls.md | A hold or a transfer parts the two ends | Runs |
| audio.md | SRTP: six suites, keys for each leg, no index twice, never dropped; through takeovers, drains, wraps and new keys | Runs |
| phones.md | TLS 1.2 and 1.3; only the connections of a lost server break | Runs |
| addresses.md | With fixed addresses, a phone with a second flow keeps its call and stays reachable | Runs, over UDP |
| store.md | Members are added and removed under load, and no record is lost with a removed one's disk | Runs |
| deployment.md | A wrong wall clock changes no bill | Runs on separate machines |
| architecture.md | A repeated INVITE makes no second call; a server that cannot reach its phones is replaced | Runs |
| architecture.md | A rejoining server waits 10 s for work | Runs (A18) |
| call-records.md | The billed length ends at the BYE, or at the last sign of life; a carrier's dialog is in one record with its whole length | Runs |
| records.md, store.md | Any node lists every record; calls resume after the majority returns; a member waits for the one that can vouch for it | Runs |
| records.md | PostgreSQL and webhooks get each record, and know repeats; retention | Reading |
| records.md | A backup is private, and `restore` refuses the same secret | By hand |
| routing.md | A tenant reaches only its own extensions; barred numbers; a tenant's limit holds in the whole cluster and across takeovers | Runs |
| routing.md | Groups, forwards, caller ID, trunk failover, emergency numbers | Reading, of the call's part |
| phones.md | NAT over UDP; a TCP phone keeps its audio and is made to reconnect; a wrong password gets 403 | Runs |
| phones.md | A TCP or TLS connection moves with its address in a drain | Runs |
| phones.md | A new password ends the old one's bindings | Runs |
| phones.md | Nonces, throttling, expiry, limits on messages | Reading |
| trunks.md | One Contact and Call-ID through takeovers; no unREGISTER at a stop; a trunk and phones may share an address | Runs |
| trunks.md | DNS, health and pacing | Reading |
| provisioning.md | A change is on every live server when the command returns | Runs |
| provisioning.md | Spreadsheets' CSV; an export applies as no change and has no secrets | By hand |
| api.md | A tenant's or read-only token gets nothing more; unknown parameters and limits are refused | By hand: about 60 requests, some with live calls. Not the later limit on a token's rate. |
| leases.md | The kernel stops a frozen or cut-off server's packets | Runs, and reading |
| addresses.md | ARP and fixed addresses protect the phones that its table says | Runs |
| Not checked | Silence targets under 5 s; RTCP; trunks on TLS; new certificates; `hook`; upgrades; the web page; HEP; the package | |

### Promises that came after 5ba84b4

These were listed from the README, the changelog and `docs/`, again before any code was read.

| Source | Promise | Checked by |
|---|---|---|
| leases.md | The lease is 30 ms and lengthens itself, to 640 ms at most; a server that is replaced by mistake loses no call | Runs at the default. P4 is held to 640 ms, since the status shows a lease only once a second. |
| phones.md | A TCP or TLS connection outlives the crash of one server: its phone rings, is told of a hang-up and has its next request answered; no record number is used twice; only the listed reasons reset one | Runs |
| overload.md | Excess calls get 503 at once, with `Retry-After`, and no record; calls that are up notice nothing; only the tenant that surges is refused; emergency calls never are | Runs, with one phone tenant that surges |
| overload.md | A trunk's 503 says `Retry-After: 0`; 503 within 4 s when the store cannot write | Not checked |
| bad-links.md | A server with a cut, lossy or blocked link is replaced within 5 s, named, and given its addresses back afterwards | Runs |
| monitoring.md | Removed addresses, flushed rules, a dead warden or grantor and a cut from the phones are mended and named | Runs |
| monitoring.md | The same for starvation, a blocked log and a frozen disk | Not checked |
| store.md | P10 holds for the root and for the ledger by itself | Runs: each log old or empty, also while the member that has every write is down |
| store.md | A learner gets half of the link; snapshots; full disks | Not checked |
| phones.md | No binding runs out in an outage | Runs. The excuse for one that did is gone. |
| call-records.md | A bill is right within 1 s but for the listed errors; an anchor goes on listening in an outage | Runs. An outage no longer excuses a hang-up that a running anchor witnessed. |
| call-records.md | A record has the final status, and no silence without a fault | Runs. `codec` and `hung_up_by` are not checked. |
| P6 | A new call gets 503 only in a takeover or an overload | Runs. Any 503 used to pass. |
| runbook.md | The secret changes while calls go on, and the old one is then refused | Runs, against the API. Not against the ports between nodes. |
| desk-phones.md | A busy lamp follows its phone, and moves with its address without a new subscription | Runs |
| audio.md | A carrier that sends from another port than its SDP's hears at both | Runs, while it changes its port |
| Not checked | BGP; pickup, message lamps, feature servers and opening hours; `Identity` and locations; a requirement of TLS and SRTP; the migration of format 1; carriers on TCP | |

The reading covered calls, dialogs, transactions, SDP, SRTP, the parser, authentication, the registrar, trunks, the server's core, the link between servers, the gate,
the store's client, the TLS record layer, the archive and both sinks. It did not cover the store's members, leases, the relay's engines or the rest of the transports.

## Reading against the sources

The first reading took the RFCs and the libraries from memory, and found nothing in the store's client, the gate, the archive or the sinks. The second opened what could be had.
The first three rows and the last three are the audit's own. The others were read by whoever changed that part, and are given as reported.

| Part | Opened | Mismatches |
|---|---|---|
| Gate | google/nftables v0.3.0 (`Flush`, the encoding of elements); in excerpts, Linux's `__dev_queue_xmit`, `nft_meta` (time) and the patch to `nf_msecs_to_jiffies64` | None in the code. The time is `ktime_get_real_ns` in host order, a timeout under one tick never expired on older kernels (hence the 10 ms floor), and 3 s of slots are 52 KB of an attribute's 64. The hook runs before the interface's queue, so a packet already queued can leave late. |
| PostgreSQL sink | pgx v5.14.1 (`conn.go`); the change to PostgreSQL's INSERT page on the rights that `ON CONFLICT` needs; the sink's statements run on PostgreSQL 15.18 | None. With only the INSERT right, a repeat within a batch and across batches adds nothing; that holds because the clause names no column. `\u0000` is refused, as the code assumes. |
| SDP | RFC 3264 §8; RFC 3605's grammar, in quotation; ten descriptions fed to the parser | Payload number 46 as Opus and as Speex counted as one codec: fixed. After a transfer a dynamic number can change its meaning (§8.3.2), and the address in `a=rtcp` is ignored: both left, and in the docs. |
| Store | etcd v3.7.4's server, raft v3.7.0 | Six, fixed: a campaign during the first replay broke a member; a removed member closed its database under running requests; a failure under the members' lock hung the supervisor; a leader without a majority claims to lead for 1 to 2 s; a joiner waited 7 s for a silent member; each lease's revocation forces a sync. Left: a range with a limit is walked to its end, and an election restarts leases' timers. |
| Archive | modernc.org/sqlite v1.64.0 | None |
| Calls | RFC 3261 §8.2.2.2, §9, §12 to §15, §17.1.1.3 | Five, fixed: no 180 each minute; `Expires` ignored; a refused re-INVITE changed the target; a fixed `Retry-After`; two forks' BYEs with one branch. [The rest](../docs/reference/calls.md#where-stayline-bends-the-rfcs) are listed. |
| Registrar, transports | Quotations of RFC 3261 §10.3 and RFC 5961 §4.2; reSIProcate's `ServerRegistration.cxx` | Left: the 200 lists only the request's contacts and has no Date; RFC 5626's 439 is never sent |
| SRTP | RFC 3711 §3.2.3 to §3.4, §4.1.1, B.3 | 65 forged packets with new SSRCs reset SRTCP's replay list: fixed. An heir accepted one replay of an earlier packet (§3.3.2), which was worse than it looked (A53). |
| Transfers, new dialogs, session timers | RFC 3515 §2.4; RFC 3891 §3 to §6; RFC 4028 §7, §9, §10 | A47. Left: `Supported: timer` is only in INVITEs, a caller without it can get 422, and SUBSCRIBE gets 405, not 403. |
| SDES | RFC 4568 §5.1, §6.1, §6.3 to §7.1.4 | A48. Left: a key's lifetime is ignored, and an answer's suite is checked but not its tag. |
| Archive | SQLite 3.40's pages on WAL, on conflicts and on corruption | None. Reads are paged, so they cannot starve a checkpoint, and the file is opened outside SQLite only to create it, so no lock is dropped. |

## Findings

| | What was seen | Cause | Outcome |
|---|---|---|---|
| A1 | A re-INVITE got 500 | Its first copy was lost, and a NOTIFY overtook it | Fixed: other requests wait for its first response |
| A2 | BYE with an old CSeq | A stateless answer to a replayed response, in a dialog that was over. The first guess, an heir using an old epoch, was wrong. | Harmless |
| A3 | A repeated REFER gets 481, not its 202 again | The transferor's leg is gone | Left: it has had its NOTIFY and BYE |
| A4 | 3 s billed too much when a server was cut off from its phones | Its heartbeats went on | Fixed: the last answered probe counts |
| A5 | No `sips:` Contact for a `sips:` INVITE | By reading | Fixed |
| A6 | No `Min-SE` after a 422 | By reading | Fixed |
| A7 | An ACK without its INVITE's credentials | By reading | Fixed |
| A8 | A callee on a lost fixed address is rung anew; large requests stay on UDP | Not in the docs | Documented; a drain now waits for ringing calls |
| A9 | After SERVFAIL on SRV, a trunk's calls go to the bare name | By reading: only a timeout kept the hosts | Fixed |
| A10 | A stolen password's binding outlives the password | By reading | Fixed: a binding ends with its password. See A46. |
| A11 | A mistyped tenant gives an empty bill | No check of the name | Fixed |
| A12 | **One call's audio reached another tenant's call** | A restarted server gave a port to a new call while an old end still sent to it from the same IP address, and latched onto that | Fixed: [latching](latching.md) |
| A13 | 3 s billed too much | An ACK counted as a sign of life, but an end that has hung up sends one too | Fixed |
| A14 | **A server cut off from its phones was never replaced** | The others had just rejoined, held no address and so had nobody to probe | Fixed |
| A15 | **A call lost**, and about 1,035 ms of silence after each restart of the whole cluster | A new server's first SYN to its peers died at the gate. After the 1 s timeout its queue was dropped, with a TCP phone's re-INVITE. | Fixed: it dials under the lease, and replays what a link lost |
| A16 | Up to 14 s billed too much | A moved address took each recently audible end as alive now | Fixed |
| A17 | Audio 1.4 s old after an outage | Probably the phones' own ARP queue | Not seen since the rig shortened that queue |
| A18 | An address went home 4 ms after a restart | No other server was steady; the docs left that out | Now in the docs |
| A19 | **Two records for one attempt**, one of them unbilled | A TCP phone repeats its INVITE on a new connection, is challenged again, and raises CSeq, from which the call's id derives | Fixed: an INVITE with a stale nonce is challenged only if its call does not exist. The price is one read, and a 503 where the second call used to go through. |
| A20 | **A carrier's leg never got BYE** after an outage of 40 s | Events that had queued ran the timers before the call heard of the outage | Fixed |
| A21 | **An 18.6 s call billed 1.4 s** | An heir died before its first heartbeat, so the next knew only the last saved sign of life | Fixed: the claim carries it |
| A22 | An attended transfer failed after an outage | Its 3 s ran through the suspension | Fixed |
| A23 | Without a majority, a hang-up is billed to a later copy of its BYE or to the end of the outage: 1.8 s billed as 36.8 s. So is a consultation whose transfer waited. | Anchors' reports that had waited behind a save were dated from their step, so the end seemed alive until then. A suspended holder also forgot a BYE after 5 s, and a replayed one was dated from its replay. | Fixed: events carry their arrival, and a holder keeps BYEs through a suspension. The consultation is A35. |
| A24 | A callee answers during an outage of 40 s and gives up; 38 s are billed though nobody spoke | The answer's time is taken before its save. The first fix moved it when the outage was reported, which missed an answer that came before the lease lapsed and a BYE that was ahead in the queue. | Fixed. The checker lets a call start anywhere between the two 200s, so it showed only as a failed hold. Such a call must now be billed under 2 s. |
| A25 | 5.4 s of silence on a server cut off from its phones; later 6.4 s, on 32 ends | 4 and 10 s after a start it had few ends to probe, since inherited ends did not count | Fixed in two steps. Ends that answer its INVITEs count, but a server with two calls still missed a cut of 7 s, since three hosts had to have answered. One is now enough while it relays a call. |
| A26 | After an outage of 40 s, a TCP phone stayed unregistered for another 76 s, through further faults, and missed its BYE | The gate held back the ACK of its REGISTER, so its kernel backed off, and its BYE queued behind. Traced in a later case: mute and deaf for 29 s after the outage, with two phones rung for a call that was over. | Fixed: the server sends CRLF when its gate reopens, which acknowledges what came |
| A27 | A hold sent as every node was killed got no answer, though one of its copies came a second after the cluster was back; the phone hung up | Not traced | Not seen again since the handling of outages was rewritten. After a restart no address is served for 640 ms, and a copy in that time is lost; that this was the case is not proved. |
| A28 | **One packet relayed 5 to 7 times**, to five ends, as the first audio after every node had restarted | Each lane of the packet ring got every frame between its `bind` and its joining the fanout group. The ends were sending all the while, and the copies were fresh enough to relay. Parking was the first suspect, wrongly. | Fixed: lanes get their rings after they have joined. Without that, a test that sends during the start saw copies in 5 runs of 5. |
| A29 | Four transfers got 480, 1 to 19 s after an outage of 40 s | No live binding was lost: each target's grant had run out in the outage, with its refresh unanswered. But all four were on servers that outlived the outage and expired them, where an heir would have honoured them. The UDP phone was back 0.3 s after its 480. The three on TCP took 16 to 20 s from the outage's end, about 55 s from their first REGISTER, which fits TCP's back-off. With the binding gone, no heir knew of a connection to reset. That may be A26 too. | Fixed: nothing expires in an outage, and each binding gets a full interval after it |
| A30 | A caller on TCP got 480 during a drain | No registration was involved: the callee was a carrier. The caller's address moved while the call rang, so it was asked with OPTIONS in the early dialog, and answered 481. The recorder keeps no early dialog as a caller, though a 180 with a tag makes one (RFC 3261 §12.1). | Both fixed: the recorder keeps the early dialog, and such a caller gets 503. A drain now moves the connection too. |
| A31 | Around outages of 40 s, calls are billed up to 75 s too much, and three of 10 to 22 s are billed 0. One carrier's leg was billed 4 s too much after every node had restarted. | An end that hung up in the outage was taken as alive at its end, or at the time when TCP delivered its old messages | Fixed: after an outage an end is missing until it answers, and is billed to its last sign. The calls billed 0 were right; see the wrong checks. |
| A32 | Just after outages of 40 s, holds and transfers fail: a leg has ended before its re-INVITE, or the transfer gets 481 or 503. Two ends were never cleared. | The callee had given up in the outage, and the recorder played on with a call that was over | The recorder is fixed. The ends that were not cleared are A26 and A31. |
| A33 | A REFER was carried out 42 s after it was sent. Its target rang for 17 s, and then its sender, who had hung up. | A suspended owner queued requests without an age | Fixed: one over 32 s old is dropped |
| A34 | A transferor was rung back for 60 to 750 ms, for a transferee who had hung up | A REFER was accepted as an outage began, and the transferee's BYE went to a dead server | Fixed: nobody is rung for a missing end |
| A35 | A consultation of 32 s was billed 46 s | The heir finished its transfer after the outage, and ended it then | Fixed: it ends at its last sign |
| A36 | A call of 14.5 s was billed 9.9 s, with fixed addresses | Its caller's address was drained while it rang, which marked its BYE as a possible late copy. The fix for A31 brought this in. | Fixed |
| A37 | OPTIONS 65538 came after INVITE 65539, and got 500 | After an outage, the probe left later than the re-INVITE that followed it | Fixed: the re-INVITE drops it. Two requests could still swap when an old holder forwarded one (4 in 40,000 simulated seeds), so a dialog now has one in flight. |
| A38 | A call of 3 s was billed 25 ms, after one crash | Its BYE died with the holder, our re-INVITE got 481, and the holder's last heartbeat was unknown, so the last report dated the end | Fixed: it is dated from the loss |
| A39 | Two held calls of 8 and 10 s were billed 0.7 and 2.8 s; another call 2.01 s too much | An end that had answered 491 was still taken for one that we were trying to reach. A BYE repeated on a new connection was dated from that copy. | Fixed |
| A40 | **P2**: gaps of 228 and 249 ms in a drain with fixed addresses | An end sends to its new anchor as it answers, and that anchor waited for the answer's save | Fixed. It can still wait for a save that the call has in flight. |
| A41 | With fixed addresses a phone rang twice at once, and the later call got BYE; in 2 runs of 15 | Its INVITE had been lost with the address. It was rung anew, and then the old INVITE was repeated so that it could be cleared. | Fixed: the new attempt waits for that, up to 1 s. |
| A42 | A call of 19.7 s was billed 13.4 s | A leg that a transfer had brought in 3 s before an outage hung up in it. The call ended at the transfer, though the leg was heard until the outage. | Not reproduced later, so the cause is unknown. Its nearest kin is fixed: a record whose end is in doubt [waits for its witnesses](billed-length.md). |
| A43 | **P2**: three calls began with 202 to 233 ms of silence in one direction | Each was answered within 60 ms of the move of one end's address, and that end's audio came when the overlap of the two holders ended. The guess was latching. In fact the old holder relayed by its order from before the answer, and ignored a hold as long. | Fixed: it offers each packet to the new holder first |
| A44 | A call of 4.5 s was billed 16 ms, with fixed addresses | Its BYE's second copy reached a server that had just restarted. It was taken for a late copy, and the last report dated the end, though the anchor had lived and heard more. | Fixed: the anchor is asked before an end in doubt is dated |
| A45 | **P1**: 18 ends heard nothing for 5.0 to 5.5 s, until the fault was undone | A restarted server was cut off from the phones while it held no address. Two addresses then went home to it, and it never noticed. It had nobody to probe who had ever answered. | Fixed: until a server has had an answer, every silence counts |
| A46 | A phone rang 6 s after its password was replaced; 18 cases in three runs | Each new holder of its address began the 5 s sweep afresh | Fixed: a look-up passes over such bindings at once |
| A47 | A refused session refresh was next tried after the session's end. `Min-SE` was forgotten, a 422 failed a first INVITE, `Replaces` had no `Referred-By`, and a REFER with two targets or another method was carried out. | By reading | Fixed. `early-only` is ignored, and [listed](../docs/reference/calls.md#where-stayline-bends-the-rfcs). |
| A48 | An end that misses the first 5 s of an SRTP stream could be deaf for good | By reading: a stream could start 256 packets before its wrap | Fixed: it starts below 2^15 |
| A49 | **P1**: with fixed addresses, 19 calls of phones with two flows were silent for good, and 6 ends never cleared, in one run | The spare flows were noted once. If the other server was rejoining then, or both were lost later, the call fell back on an address that the NAT does not admit, and never looked again. | Fixed: that address is a guess, and the phone is looked up until it answers |
| A50 | Calls answered within 250 ms before an outage were billed from its end: 16.9 s as 7.0 s | A fix for a 200 that never left. An heir has no saved ACK either way. | Left by design, and [documented](../docs/reference/call-records.md#known-errors): the time is an outage without audio, and the alternative bills calls that never began |
| A51 | A call of 22.3 s was billed 19.3 s | Its server was killed just after it had handed the call over, and the end's BYE went to it. The call was dated from its last saved sign. | Fixed in two steps; a run between them billed 4.6 s as 2.9 s |
| A52 | A node that started with its clock an hour wrong billed the hour, and could expire records early | By reading, outside the audit | Fixed: [one time](one-time.md) |
| A53 | One replayed SRTP packet at an heir could mute a phone for good | Found outside the audit: it moved the rollover counter back | Fixed: nothing up to the stored position is accepted |
| A54 | 2.8 s of silence after one crash, with fixed addresses | The leg was waiting out a 491 when its anchor was lost, and its re-INVITE waited on | Fixed: a phone that loses its anchor waits no longer |
| A55 | A call of 11.9 s was billed 9.7 s | Its callee's holder froze, the fence came 1.25 s later (A56), and the call was dated from the last report | Changed with the others, but see A62 |
| A56 | 1.3 s of silence when a follower froze | A member that had been cut off for 7 s was listed as a follower, but took no part for 5 s more | Fixed: Raft's streams had waited for TCP's back-off, and are now reset when the member answers |
| A57 | **A call rang another tenant's phone**, and a saved call was lost because its re-INVITE went there too | A connection was known by its two addresses and ports. After a crash, another phone behind the same IP address connected from the port that the first had had. The kernel chose that port once in about 25 runs; with ports reused on purpose, three crashes gave 43 stray messages. | Fixed: a flow names its connection |
| A58 | An end got audio that it could not decrypt, and a second re-INVITE, in 2 broken drains with fixed addresses | The anchor that the drain had offered was kept, but given a new key | Fixed |
| A59 | A carrier's re-INVITE left exactly 1 s late after a broken drain, with fixed addresses; twice | Two waits of 1 s that should not have applied | [Fixed](bugs/reinvite-waits-for-a-lost-holder.md) |
| A60 | With fixed addresses, the 200 of a phone with two flows got no ACK for 32 s, in a drain | The ACK left from the owner's address, which the NAT does not admit | Fixed: it leaves from the address that the 200 came to |
| A61 | A new password got 403 half a second after its import had returned | A change waits only for live servers, and one that had just rejoined served before it had loaded it | Fixed: it loads the provisioning first. Only the audit checks that. |
| A62 | A call of 9.6 s was billed 7.6 s | A leg that a transfer had brought in lost its holder and its BYE, and was dated from its first report. Probably its failed connection was told before the move; the simulation does not reproduce it. | Changed on that guess, and not seen again |
| A63 | 4.8 s of silence in a cascade, with fixed addresses | An heir gave a phone an anchor on a server that died 90 ms later. An owner watched only the addresses of the call's last save, which trails a new anchor by 250 ms. The next re-INVITE came 4.8 s on, within 0.22 s of breaking P1. | Fixed: when a fixed address is lost, the owner looks at the call's present addresses too. `TestEndLeavesAFixedAddressThatIsLostBeforeTheCallIsSavedOnIt` failed before the fix. |

"Fixed" means that a change landed and, for what a run had shown, that later runs did not show it. A12, A21, A36 to A41 and A60 to A63 are too rare for that to prove much.

## Checks that were wrong

Each was replaced. Where only the checker changed, the histories that had shown it were judged again.

| The check | Why it was wrong | Now |
|---|---|---|
| CSeq rises in all that a party receives | A BYE for a dialog that is over gets 481 whatever its number (A2). | It rises while the dialog lives. |
| SDP versions rise in all that a party receives | A refused re-INVITE is no part of the session. | They rise in all that it did not refuse. |
| A callee rings once in a call | With fixed addresses, one that rang from a lost address is cleared and rung anew, and the recorder did not pick up. | It picks up. A second dialog passes only with fixed addresses, if the first was cleared and never talked. |
| A record ends within 2 s of the hang-up | If only the network holds the BYE back, the documented end is its arrival. | Also within 0.1 s of the BYE's 200, in that fault alone. |
| A node that lost an address does not send from it for 10 s | It may (A18). | No two nodes send from it in turn, unless a fault lies between. |
| Nobody gets an early BYE; holds and transfers succeed | After 32 s without the cluster, a party rightly gives up. | Excused only where an outage covered 31 s of the step. |
| A transfer's outcome is the REFER's response | The NOTIFY may come first. | Whichever comes first, so the talk is judged from earlier. |
| Every phone rings outside an outage | Its registration may have run out during one. | Excused only if its last grant ended in an outage and it has no new one. |
| One re-INVITE for each lost server | The recorder stopped reading `status` with the load, and missed servers that the busy machine then lost. | It reads to the end. |
| A call goes on until its script ends it | A callee or a transfer's target that got no ACK for 32 s in an outage has hung up. The script held, transferred and timed a call that was over (A31, A32). | The script stops there. The cluster must clear the caller, and a call whose callee left before its answer is billed under 2 s. |
| A callee that is rung anew was cleared first | One that gave up in an outage cannot be. | That passes too, with fixed addresses and an outage of over 31 s. |
| The BYE that a cut held back is one of the call's own legs' | An attended transfer brings in a leg of another call. | That leg counts too. |
| No two nodes send from one address in turn | Right until a planned move was made to overlap, so that it loses no packet. | **Weaker by that design**: up to 1 s (measured: 249 ms) of audio and no SIP, from a holder that was not replaced while it ran. In that second only the rule against doubled packets guards the ends. Its first versions failed healthy moves in seven runs: near a kill or a freeze, to a server that had just rejoined, and after a cut that fenced nobody. A move that began before a freeze or a cut may go on for one lease. |
| A step is excused if one outage covered 31 s of it | All seven copies of a hold fell in two outages, 5 s apart. | Also if it was repeated to the end and every copy was sent in an outage. |
| Every packet to an end with SRTP is authentic | A new anchor has a new key (RFC 4568 §7.1.4), and sends before the re-INVITE that gives it. | Every packet from an anchor that the end has been given, and any in the clear. The others count as silence. |
| Never a third of the phones register in one second | With two fifths on connections, the loss of every server rightly makes more do so. | The third now holds for TCP and for TLS apart, each with all other phones; to keep it for both outside outages failed a correct run in which one server held every address. Those that no broken connection explains are held to an eighth (with fixed addresses, a third). A new rule allows no connection to break but with its server. |
| A call is billed from its answer, within 2 s | An heir cannot know whether a 200 had left just before an outage (A50). | **Weaker by that design** for answers in the last 0.3 s before one. The limit is now 1 s near a fault and 0.2 s otherwise, and a hidden hang-up is billed at least to the last audio that got through. |
| An address returns within a second only if a fault of its holder began meanwhile | A holder that was cut off from its phones can be replaced just after that cut ends. | That passes too, if it becomes a new incarnation and sends no more. |
| An address has come home if the last burst to begin is its home's | Two frames that crossed were stamped 21 µs apart, in the other order. | The last to end. |
| A consultation ends at the transfer's NOTIFY | A step of the server's clock delayed that by 0.5 s, and the BYE had come first. | It ends at its BYE if that is earlier. |
| A hidden hang-up is billed at least to the last audio of the call's last talk | A transfer's target that gave up in an outage has no talk, and the call ends at its BYE. | That BYE counts too. |
| A phone whose callback is refused hangs up | Its own re-INVITE had got through meanwhile, so the old dialog was sound. | It goes back to that dialog. No run has shown this since. |

Another model than their author checked the replacements for planned moves, for steps in outages, for SRTP and for a replaced holder, and asked for the third to be kept. The others had no second check.

One is uneven, and is unchanged: it excuses a 480 for a grant that ran out in an outage when the phone is dialled, but not when it is a transfer's target. The stricter half found A29.
