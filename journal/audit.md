# An independent audit

## The problem

The lab was written together with the server, so the two could share a misreading of SIP or of a promise. `audit/` is a second recorder and checker.
It was written from the ten promises, `docs/` and `--help`, before any of the server's or the lab's code was read. Like the rest, it is a model's work.
[audit/README.md](../audit/README.md) says how to run it.

Three choices did most of the finding:

- **Parties are told when the next fault comes**, and a third of their pauses end within 3, 30 or 200 ms of it. A1, A3, A13 and A15 each need a request in flight at a fault.
- **Faults follow one another on one cluster**, about 10 s apart. A14 needs two servers that have just rejoined, and A12 one that has just restarted.
- **Every audio packet names its sender.** A12 was one packet in a run of 2,027 calls.

## The promises

| Source | Promise | Checked by |
|---|---|---|
| P1 | A saved call's audio is back within 5 s if a majority and one server survive | Runs |
| P2 | A drain leaves a gap under 200 ms | Runs |
| P3 | One owner epoch for each call, registration and trunk | Runs: senders on the wire, doubled packets, CSeq, `calls`, the carrier's registrar |
| P4 | A server cut off from the majority stops within its lease | Runs, against four leases, since a lease can grow that far |
| P5 | A registration answered 200 stays reachable | Runs |
| P6 | Exactly one record a call; nothing registered or billed twice | Runs |
| P7 | A takeover corrupts no sequence number, costs one re-INVITE an end, and swamps nothing | Runs; **not** at 700 calls, since the audit has about 150 |
| P8 | After a pause or blip the old owner sends no audio and no BYE | Runs |
| P9 | A moved address causes no rush of registrations; REGISTER never gets 503 | Runs |
| P10 | Old and empty disks catch up, and nothing confirmed is lost | Runs, by records, imports and calls; unsynced writes are dropped only on separate machines |
| calls.md | Hold, a new audio address, and blind and attended transfer survive a takeover at any step; ringing calls get 503 and CANCEL; every end is cleared | Runs |
| calls.md | Codecs, late offers, PRACK, UPDATE, session timers, DTMF, SRTP; the listed bends are the only ones | Reading |
| calls.md | After an outage each end is asked, nobody is rung for a missing one, and a request over 32 s old is dropped | Runs |
| calls.md | An end whose re-INVITE went to a lost fixed address gets a new dialog with `Replaces` | **Not checked**: the parties do not offer it |
| architecture.md | A repeated INVITE makes no second call; a server that cannot reach its phones is replaced | Runs |
| architecture.md | A rejoining server waits 10 s for work | Runs (A18) |
| call-records.md | The billed length ends at the BYE, or at the last sign of life; a carrier's dialog is in one record with its whole length | Runs |
| records.md, store.md | Any node lists every record; calls resume after the majority returns; a member waits for the one that can vouch for it | Runs |
| records.md | PostgreSQL and webhooks get each record, and know repeats; retention | Reading |
| records.md | A backup is private, and `restore` refuses the same secret | By hand |
| routing.md | A tenant reaches only its own extensions; barred numbers; a tenant's limit holds in the whole cluster and across takeovers | Runs |
| routing.md | Groups, forwards, caller ID, trunk failover, emergency numbers | Reading, of the call's part |
| phones.md | NAT over UDP; a TCP phone keeps its audio and is made to reconnect; a wrong password gets 403 | Runs |
| phones.md | A TCP connection moves with its address in a drain | Runs, by what follows from it: P2, P5 and no ringing call lost but with 503 |
| phones.md | A new password ends the old one's bindings | **Not checked** |
| phones.md | Nonces, throttling, expiry, limits on messages | Reading |
| trunks.md | One Contact and Call-ID through takeovers; no unREGISTER at a stop; a trunk and phones may share an address | Runs |
| trunks.md | DNS, health and pacing | Reading |
| provisioning.md | A change is on every live server when the command returns | Runs |
| provisioning.md | Spreadsheets' CSV; an export applies as no change and has no secrets | By hand |
| api.md | A tenant's or read-only token gets nothing more; unknown parameters and limits are refused | By hand: about 60 requests, some with live calls. Not the later limit on a token's rate. |
| leases.md | The kernel stops a frozen or cut-off server's packets | Runs, and reading |
| addresses.md | ARP and fixed addresses protect the phones that its table says | Runs |
| Not checked | Silence targets under 5 s; TLS; second flows; `hook`; changes of members; upgrades; the web page; HEP; the package | |

The reading covered calls, dialogs, transactions, SDP, SRTP, the parser, authentication, the registrar, trunks, the server's core, the link between servers, the gate,
the store's client, the archive and both sinks. It did not cover the store's members, leases, the relay's engines or the transports.

## Reading against the sources

The first reading took the RFCs and the libraries from memory, and found nothing in the store's client, the gate, the archive or the sinks. The second opened what could be had.
The first three rows are the audit's own. The others were read by whoever changed that part, and are given as reported.

| Part | Opened | Mismatches |
|---|---|---|
| Gate | google/nftables v0.3.0 (`Flush`, the encoding of elements); in excerpts, Linux's `__dev_queue_xmit`, `nft_meta` (time) and the patch to `nf_msecs_to_jiffies64` | None in the code. The time is `ktime_get_real_ns` in host order, a timeout under one tick never expired on older kernels (hence the 10 ms floor), and 3 s of slots are 52 KB of an attribute's 64. The hook runs before the interface's queue, so a packet already queued can leave late. |
| PostgreSQL sink | pgx v5.14.1 (`conn.go`); the change to PostgreSQL's INSERT page on the rights that `ON CONFLICT` needs; the sink's statements run on PostgreSQL 15.18 | None. With only the INSERT right, a repeat within a batch and across batches adds nothing; that holds because the clause names no column. `\u0000` is refused, as the code assumes. |
| SDP | RFC 3264 §8; RFC 3605's grammar, in quotation; ten descriptions fed to the parser | Payload number 46 as Opus and as Speex counted as one codec: fixed. After a transfer a dynamic number can change its meaning (§8.3.2), and the address in `a=rtcp` is ignored: both left, and in the docs. |
| Store | etcd v3.7.4's server, raft v3.7.0 | Six, fixed: a campaign during the first replay broke a member; a removed member closed its database under running requests; a failure under the members' lock hung the supervisor; a leader without a majority claims to lead for 1 to 2 s; a joiner waited 7 s for a silent member; each lease's revocation forces a sync. Left: a range with a limit is walked to its end, and an election restarts leases' timers. |
| Archive | modernc.org/sqlite v1.64.0; not SQLite's own documents | None |
| Calls | RFC 3261 §8.2.2.2, §9, §12 to §15, §17.1.1.3 | Five, fixed: no 180 each minute; `Expires` ignored; a refused re-INVITE changed the target; a fixed `Retry-After`; two forks' BYEs with one branch. [The rest](../docs/calls.md#where-stayline-bends-the-rfcs) are listed. |
| Registrar, transports | Quotations of RFC 3261 §10.3 and RFC 5961 §4.2; reSIProcate's `ServerRegistration.cxx` | Left: the 200 lists only the request's contacts and has no Date; RFC 5626's 439 is never sent |
| SRTP | RFC 3711 §3.2.3 to §3.4, §4.1.1, B.3 | 65 forged packets with new SSRCs reset SRTCP's replay list: fixed. Left: the list is not stored, so an heir accepts one replay of an earlier packet (§3.3.2). |

RFCs 3515, 3891, 4028 and 4568 were not to be had, and are still from memory.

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
| A10 | A stolen password's binding outlives the password | By reading | Fixed: a binding ends with its password. No run checks that. |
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
| A25 | 5.4 s of silence on a server cut off from its phones; later 6.4 s, on 32 ends | 4 and 10 s after a start it had few ends to probe, since inherited ends did not count | Ends that answer its INVITEs now count. **Open** for a nearly idle server: one with two calls, 11 s after the cluster began, missed a cut of 7 s. |
| A26 | After an outage of 40 s, a TCP phone stayed unregistered for another 76 s, through further faults, and missed its BYE | The gate held back the ACK of its REGISTER, so its kernel backed off, and its BYE queued behind. Traced in a later case: mute and deaf for 29 s after the outage, with two phones rung for a call that was over. | Fixed: the server sends CRLF when its gate reopens, which acknowledges what came |
| A27 | A hold sent as every node was killed got no answer, though one of its copies came a second after the cluster was back; the phone hung up | Not traced | Never traced, and not seen again since the handling of outages was rewritten |
| A28 | **One packet relayed 5 to 7 times**, to five ends, as the first audio after every node had restarted | Each lane of the packet ring got every frame between its `bind` and its joining the fanout group. The ends were sending all the while, and the copies were fresh enough to relay. Parking was the first suspect, wrongly. | Fixed: lanes get their rings after they have joined. Without that, a test that sends during the start saw copies in 5 runs of 5. |
| A29 | Four transfers got 480, 1 to 19 s after an outage of 40 s | No live binding was lost: each target's grant had run out in the outage, with its refresh unanswered. But all four were on servers that outlived the outage and expired them, where an heir would have honoured them. The UDP phone was back 0.3 s after its 480. The three on TCP took 16 to 20 s from the outage's end, about 55 s from their first REGISTER, which fits TCP's back-off. With the binding gone, no heir knew of a connection to reset. That may be A26 too. | Fixed: nothing expires in an outage, and each binding gets a full interval after it |
| A30 | A caller on TCP got 480 during a drain | No registration was involved: the callee was a carrier. The caller's address moved while the call rang, so it was asked with OPTIONS in the early dialog, and answered 481. The recorder keeps no early dialog as a caller, though a 180 with a tag makes one (RFC 3261 §12.1). | Both fixed: the recorder keeps the early dialog, and such a caller gets 503. A drain now moves the connection too. |
| A31 | Around outages of 40 s, calls are billed up to 75 s too much, and three of 10 to 22 s are billed 0. One carrier's leg was billed 4 s too much after every node had restarted. | An end that hung up in the outage was taken as alive at its end, or at the time when TCP delivered its old messages | Fixed: after an outage an end is missing until it answers, and is billed to its last sign. The calls billed 0 were right; see the wrong checks. |
| A32 | Just after outages of 40 s, holds and transfers fail: a leg has ended before its re-INVITE, or the transfer gets 481 or 503. Two ends were never cleared. | The callee had given up in the outage, and the recorder played on with a call that was over | The recorder is fixed. The ends that were not cleared are A26 and A31. |
| A33 | A REFER was carried out 42 s after it was sent. Its target rang for 17 s, and then its sender, who had hung up. | A suspended owner queued requests without an age | Fixed: one over 32 s old is dropped |
| A34 | A transferor was rung back for 60 to 750 ms, for a transferee who had hung up | A REFER was accepted as an outage began, and the transferee's BYE went to a dead server | Fixed: nobody is rung for a missing end |
| A35 | A consultation of 32 s was billed 46 s | The heir finished its transfer after the outage, and ended it then | Fixed: it ends at its last sign |
| A36 | A call of 14.5 s was billed 9.9 s, with fixed addresses | Its caller's address was drained while it rang, which marked its BYE as a possible late copy. The fix for A31 brought this in. | Fixed |
| A37 | OPTIONS 65538 came after INVITE 65539, and got 500 | After an outage, the probe left later than the re-INVITE that followed it | Fixed: the re-INVITE drops it. While an address changes holder, two requests can still swap (4 in 40,000 simulated seeds). |
| A38 | A call of 3 s was billed 25 ms, after one crash | Its BYE died with the holder, our re-INVITE got 481, and the holder's last heartbeat was unknown, so the last report dated the end | Fixed: it is dated from the loss |
| A39 | Two held calls of 8 and 10 s were billed 0.7 and 2.8 s; another call 2.01 s too much | An end that had answered 491 was still taken for one that we were trying to reach. A BYE repeated on a new connection was dated from that copy. | Fixed |
| A40 | **P2**: gaps of 228 and 249 ms in a drain with fixed addresses | An end sends to its new anchor as it answers, and that anchor waited for the answer's save | Fixed. It can still wait for a save that the call has in flight. |
| A41 | With fixed addresses a phone rang twice at once, and the later call got BYE; in 2 runs of 15 | Its INVITE had been lost with the address. It was rung anew, and then the old INVITE was repeated so that it could be cleared. | Fixed: the new attempt waits for that, up to 1 s. No test asserts the order. |
| A42 | A call of 19.7 s was billed 13.4 s | A leg that a transfer had brought in 3 s before an outage hung up in it. The call ended at the transfer, though the leg was heard until the outage. Not traced inside the server. | **Open** |
| A43 | **P2**: three calls began with 202 to 233 ms of silence in one direction | Each was answered within 60 ms of the move of one end's address, and that end's audio came when the overlap of the two holders ended. Probably the old holder latched onto the end and the new one did not; that was not confirmed. | **Open** |
| A44 | A call of 4.5 s was billed 16 ms, with fixed addresses | Its BYE's second copy reached a server that had just restarted. It was taken for a late copy, and the last report dated the end, though the anchor had lived and heard more. | **Open** |
| A45 | **P1**: 18 ends heard nothing for 5.0 to 5.5 s, until the fault was undone | A restarted server was cut off from the phones while it held no address. Two addresses then went home to it, and it never noticed. Probably it had nobody to probe, as in A25. | **Open** |

"Fixed" means that a change landed and, for what a run had shown, that later runs did not show it. A12, A21 and A36 to A41 are too rare for that to prove much.

## Runs

All ran on a shared 32-core virtual machine whose load average was between 35 and 220. The runs below have 400 phones and 6 to 10 new calls a second.

| Commit | Flags | Faults | Calls | Failed on |
|---|---|---|---|---|
| before d3fa07b | one kill | 1 | 567 | A1 |
| d3fa07b | `--seed 1` | 27 | 3,637 | A2, A3, A4 |
| 9569f47 | `--seed 2 --fixed --servers 4` | 15 | 1,643 | A1, A2, A8; two wrong checks |
| 2b377a0 | `--seed 3 --servers 4` | 19 | 2,907 | A1 to A4; two wrong checks |
| 40979a6 | `--seed 4` | 21 | 3,146 | A14, A15; P2 |
| 40979a6 | `--seed 5 --fixed` | 18 | 2,027 | A12, A13; a wrong check |
| 14fc7f7 | `--seed 6 --servers 5`, mostly outages | 10 | 2,191 | A16, A17; a wrong check |
| 7ca73a4 | the same | 6 | 1,828 | A16, A19, A20, and much that was not traced: the machine starved the nodes, which were replaced 30 times |
| 7ca73a4 | `--seed 5 --fixed` | 13 | 1,966 | A16, A20; the recorder reused a port, and left the tag out of its answer to CANCEL |
| 26a0f08 | `--seed 7 --servers 4` | 17 | 3,062 | A16, A21, A22 |
| 26a0f08 | `--seed 8 --fixed --servers 4` | 15 | 1,670 | Billing in outages, before A16's fix |
| 19985c5 | `--seed 9 --servers 4`, mostly outages | 7 | 1,831 | A23, A24, A25; P2; registrations that ran out in the outage |
| c048cb1 | `--seed 10 --servers 4` | 9 | 1,832 | A19, A23, A24, A26, A27; an attended transfer got 503 just after the outage of 40 s, not traced |
| c048cb1 | `--seed 11 --fixed` | 11 | 1,245 | Nothing |
| 908087c | `--seed 12 --servers 4`, a drain and an outage of 40 s | 2 | 960 | A23, A24; a transfer got 480 after the outage, not traced |

Three more runs, of 5 minutes with four servers, each had a quiet 8-core machine. None was clean.

| Commit | Seed | Faults | Calls | Failed on |
|---|---|---|---|---|
| 851767c | 1 | 26 | 3,816 | P3, 27 copies (A28); 3 transfers (A29); 1 record's length (A31) |
| 851767c | 2 | 24 | 4,013 | 10 records' lengths and 5 carriers' legs (A31); 6 holds and transfers (one is A29) and 1 end not cleared (A32) |
| 851767c | 3 | 25 | 4,137 | P5, once (A30); 6 records' lengths (A31); 11 holds and transfers and 1 end not cleared (A32) |

The same seeds again after the fixes, the last time on the final code. None was clean, and these cases were counted but not traced.

| Commit | Seed | Calls | Failed on |
|---|---|---|---|
| caa1157 | 1 | 3,842 | 3 CSeqs out of order (OPTIONS, just after a 40 s outage); 1 record's length |
| caa1157 | 2 | 4,250 | 1 CSeq; P5 twice; 3 lengths; 1 end not cleared; 4 holds and transfers |
| caa1157 | 3 | 4,157 | 3 lengths; 7 holds and transfers |
| caa1157 | 1, `--fixed` | 3,993 | 1 call, transferred while its server was cut off from the phones, rang its target twice and was lost; 1 length |
| 3e11889 | 1 | 3,799 | 2 CSeqs; 2 lengths; one INVITE made two calls, once; 1 hold or transfer |
| 3e11889 | 2 | 4,012 | P5 once; 5 lengths; 1 end not cleared; 9 holds and transfers |
| 3e11889 | 3 | 4,164 | 1 CSeq; P5 once; 4 lengths; 4 holds and transfers |
| 3e11889 | 1, `--fixed` | 3,988 | 1 length |

Up to here no run with floating addresses and every kind of fault was clean, and a verdict showed only five cases of a rule. P2 failed in two of the first runs, with gaps of up to 1.3 s,
while servers had lengthened their leases for lack of processor time.

From here on every case was traced, or matched to a traced one. The runs last 5 minutes with four servers unless they say otherwise, and two or three shared one 8-core virtual machine, which they filled at times.
"Outages" is `--faults long-outage,no-majority,kill-all,amnesia,cascade,no-phones`.

| Commit | Seed | Faults | Calls | Failed on |
|---|---|---|---|---|
| 05c209a | 2, on the shared machine | 22 | 3,769 | A26, A33; 8 cases of a wrong check |
| 7c93dff | 3, on the shared machine | 20 | 3,834 | P2, 31 gaps of up to 324 ms, at a load average of 300 with leases lapsing |
| c2fb40a | 1 | 24 | 4,046 | A26, A31, A33, A37 |
| c2fb40a | 3 | 20 | 3,850 | A26, which billed a caller 13 s for a callee that had gone |
| c2fb40a | 1, `--fixed` | 24 | 4,073 | A wrong check |
| 92f5c3f | 1 | 24 | 4,034 | A34 |
| 92f5c3f | 2 | 22 | 3,985 | A wrong check |
| 92f5c3f | 3 | 21 | 3,861 | Nothing |
| 92f5c3f | 4, outages | 17 | 3,690 | A25, A35; two wrong checks |
| 92f5c3f | 1, `--fixed` | 21 | 3,775 | A34 |
| 92f5c3f | 2, `--fixed` | 22 | 3,838 | Nothing |
| 0fadf9b | 2, 5, and 6 with drains | 68 | 11,665 | Two senders in planned moves, by a new design; a wrong check. Only their verdicts were read. |
| 9cce991 | 1 | 27 | 3,853 | The same two senders; nothing under the new rule |
| 9cce991 | 3, `--fixed` | 25 | 4,252 | A36 |
| 758184e | 1 | 27 | 3,935 | Nothing |
| 758184e | 2 | 24 | 4,157 | A wrong check |
| 758184e | 4, outages | 18 | 3,939 | Nothing |
| db6b628 | 7 | 22 | 3,804 | A38; a wrong check |
| db6b628 | 8 with five servers; 4, `--fixed` | 46 | 7,606 | Nothing |
| 2d2824a | 14 | 23 | 3,927 | A wrong check |
| 2d2824a | 19 and 29 | 47 | 8,013 | A39; a wrong check |
| 2d2824a | 10, `--fixed` | 23 | 3,927 | A40 |
| 2d2824a | 24; 5, `--fixed` | 51 | 8,314 | Nothing |
| ac16ba2 | 6, `--fixed` | 27 | 4,066 | A41 |
| ac16ba2 | 34 and 39; 11, `--fixed` | 79 | 12,117 | Nothing |
| 4c98662 | 44 | 26 | 3,874 | A42 |
| 4c98662 | 12, `--fixed` | 23 | 3,925 | A41 |
| 4c98662 | 49; 7, `--fixed` | 45 | 7,626 | Nothing |
| bdba72a | 59 | 26 | 3,716 | A wrong check |
| bdba72a | 13, `--fixed` | 23 | 3,961 | A25 |
| bdba72a | 54; 8, `--fixed`; 64 and 69, short outages and drains | 104 | 15,903 | Nothing |
| 3a61389 | 74 and 79 | 53 | 8,242 | A wrong check each |
| 3a61389 | 14 and 19, `--fixed` | 47 | 7,836 | Nothing |

The last change to the product is in 14ec3b7. Every run on it:

| Seed | Faults | Calls | Failed on |
|---|---|---|---|
| 1 | 28 | 3,792 | Nothing |
| 2 | 24 | 4,063 | Nothing |
| 3 | 26 | 4,017 | Nothing |
| 101 | 25 | 3,978 | A43 |
| 102 | 26 | 4,336 | Nothing |
| 104 | 26 | 3,903 | A43, A45 |
| 109 | 26 | 3,889 | Nothing |
| 1, `--fixed` | 26 | 3,924 | Nothing |
| 2, `--fixed` | 24 | 4,150 | Nothing |
| 3, `--fixed` | 25 | 4,188 | A44 |
| 104, `--fixed` | 24 | 4,055 | Nothing |
| 109, `--fixed` | 26 | 3,947 | Nothing |

**Nine of the twelve were clean.** A25 and A42 to A45 are open.

No run lost a record or a confirmed import.

### On separate machines

Three 4-core virtual machines were each a member and a server, with fixed addresses, and a fourth ran `audit record`. A power loss killed a node without closing its connections,
and dropped its unsynced writes. The parties were not told when faults would come, no phone was behind NAT or on TCP, and the rules that need MAC addresses did not apply.
An outage's end is known only to the second, from `status`.

The full plan has 11 faults: power lost on one node; the same in silence, behind a partition; followed by an old disk, and by an empty one; on two nodes; on all three, twice briefly and once for 38 s; a cut, a freeze and a drain.

| Commit | Load | Faults | Calls | Worst silence outside outages | Failed on |
|---|---|---|---|---|---|
| 758184e | 400 phones, 10 calls a second | The full plan | 4,270 | 460 ms | Nothing |
| 0ff80e2 | 1,000 phones, 25 calls a second | Six losses of power in 70 s, three of them on every node | 10,766 | 462 ms | Nothing |
| 14ec3b7 | 1,000 phones, 20 calls a second | The full plan | 8,844 | 499 ms | Nothing |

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

Each of the last five had a second check, by another model than its author.

One is uneven, and is unchanged: it excuses a 480 for a grant that ran out in an outage when the phone is dialled, but not when it is a transfer's target. The stricter half found A29.

## Changes to tests, judged from outside

| Change | Verdict |
|---|---|
| Random faults: the next fault comes 8 s after one whose phones are probed, where it was 6 to 8 s | As strict. No limit changed, and a probe that still rings at the next crash may be dropped under P1. |
| Fixed addresses: `settle_s` from 15 and 6 to 35 | Right. An INVITE to a dead address takes 32 s to fail. A stuck call now has that long to clear too, which is the documented time. |
| `TestAMirrorReportsTheDifferenceAfterAGap`: the reader has a folder of its own | Stricter. Its assertion is the same. It waits for the reader's file of members, which the writer's client could write before. |
| Simulation: CSeq is not judged for a BYE to a dialog that is over, nor for a probe after a drain | **Slightly weaker**, and right for the BYE, which gets 481 whatever its number. Within one epoch the simulation has never judged the order; a stricter rule was tried and taken back (A37). The audit still judges it. |
| Lab: an address handed over before the fence is local | **Weaker** for missing re-INVITEs, and right: a planned move needs none. Such a phone now fails the run if it does get one. An end that was local at the fault, but whose address left before the fence, is now held to neither rule. |
| Lab: audio between servers is known by its destination port | As strict. The link sends only to other nodes' link ports, and all of those count. The old test, by source port, would have seen none of it once the link sent from other ports. |
| Lab: a late 503 is excused while every live server owns `max_calls` | As strict, but that it counts each call owned at any time near the attempt, so a server just under its limit can pass for full. |
| Lab: a 503 to a caller who gave up before any ring is a refusal | **Slightly weaker**, and right: it needs no record now, but the limit on wrong refusals applies. |
| Lab: a boot is timed from power-on | Stricter. |
| Simulation: a story's patience starts again after an outage; BYE may take a minute more for a phone without a connection; the limit of a run is 8 minutes, not 5 | **Slightly weaker**, and right for outages of 40 s, which came with them. |
| Simulation: billing is judged in every run, not only in those with one fault and no loss | Stricter than before. Excuses were then added seed by seed: 5 s too little with loss or TCP, 15 s too much when a BYE dies with its connection just before a fault. Both are [documented errors](../docs/call-records.md#end-time). |
| Simulation: an end may time out if an outage covered all but its last two copies, and its story is then not judged | **Weak**, in the runs with long outages only, which are new. Any promise of that story is excused, not only that end's. |
| Simulation: a call with a late offer may be silent until its TCP phone reconnects | An **exception to P1**, found when phones on TCP were added. |
| Tests against Kamailio: rtpengine has one thread, and its faults come a second later, when the warm-up's last calls are up | An open gap of up to 800 ms, a longer patience and a replay of a run whose endpoints were late came with them, for a busy machine. Those were **weaker**, and have been taken out again. |
| Store: a waiting member's reason may change for a moment; a removal and a read are tried until they work; two pollers, not eight | **Slightly weaker** in the retries. A member must now not vote at any moment of the second, and a poll must never read the database, which are stricter. |
| Store: `TestALearnersStaleLeaderDoesNotHoldUpARestart` wipes a learner that was promoted between two looks, and starts it again | As strict. Only the set-up is repeated, before the fault. |
| Store: `TestTheStoreShrinksAgain` writes while it waits | **Slightly weaker**: it no longer shows that an idle store shrinks. |
| Store: the test of compaction lets a large store reach 1,900 MiB, not 1,300, and a busy one 1,400, not 800; it no longer checks how much history is kept | **Weaker**. The limits follow a new way to compact, which survives restarts; a quiet store's limit fell from 420 to 230. |
| Simulation: a call may be billed to the time when a TCP phone lost its connection | It first took the record's own end time on trust. It now needs the connection to have been dead since then. |
| Lab: a fault explains a gap in every call that transfers have joined to its victim's | **Slightly weaker** for `bystander_gap_ms`, and right: they are one call. |
| Lab: no watch on the link of a machine that is off; the history is read from the majority's side | As strict. That link is down, and no rule changed. |
| Lab: a REFER whose connection broke is followed for 2 s more | As strict. Unless its target rang or the cluster reported, it fails as before. |

These were judged weaker, and have since been mended:

| It was | Now |
|---|---|
| `last-server` had no limit on `wrong_refusals` | It is 0, and only a full cluster's 503 is excused |
| `rolling-restart` gave a drain 30 s | 18 s again, since connections move |
| `growth` had a warm-up of 130 s, and `separate-machines` no phones that send everything to their proxy | 70 s, and 30% of the phones, again. Figures from the easier runs still say nothing of these. |
| The simulation ignored every dialog error after a CANCEL | Only an ACK without an answer, with fixed addresses |
| A transfer's target could ring any number of times | Again only after a lost fixed address or an outage of 32 s |
| No story had SRTP with a late offer | One has |
| The lab counted bindings by the server's own name for a device | By extension, with one more for each loss of power |
