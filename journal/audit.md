# An independent audit

## The problem

The lab was written together with the server, so the two could share a misreading of SIP or of a promise. `audit/` is a second recorder and checker.
It was written from the requirements, `docs/` and `--help`, before any of the server's or the lab's code was read. Like the rest, it is a model's work.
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
| P10 | Old and empty disks catch up, and nothing confirmed is lost | Runs, by records, imports and calls |
| calls.md | Hold, a new audio address, and blind and attended transfer survive a takeover at any step; ringing calls get 503 and CANCEL; every end is cleared | Runs |
| calls.md | Codecs, late offers, PRACK, UPDATE, session timers, DTMF, SRTP; the listed bends are the only ones | Reading |
| architecture.md | A repeated INVITE makes no second call; a server that cannot reach its phones is replaced | Runs |
| architecture.md | A rejoining server waits 10 s for work | Runs (A18) |
| call-records.md | The billed length ends at the BYE, or at the last sign of life; a carrier's dialog is in one record with its whole length | Runs |
| records.md, store.md | Any node lists every record; calls resume after the majority returns; a member waits for the one that can vouch for it | Runs |
| records.md | PostgreSQL and webhooks get each record, and know repeats; retention | Reading |
| records.md | A backup is private, and `restore` refuses the same secret | By hand |
| routing.md | A tenant reaches only its own extensions; barred numbers; a tenant's limit holds in the whole cluster and across takeovers | Runs |
| routing.md | Groups, forwards, caller ID, trunk failover, emergency numbers | Reading, of the call's part |
| phones.md | NAT over UDP; a TCP phone keeps its audio and is made to reconnect; a wrong password gets 403 | Runs |
| phones.md | Nonces, throttling, expiry, limits on messages | Reading |
| trunks.md | One Contact and Call-ID through takeovers; no unREGISTER at a stop; a trunk and phones may share an address | Runs |
| trunks.md | DNS, health and pacing | Reading |
| provisioning.md | A change is on every live server when the command returns | Runs |
| provisioning.md | Spreadsheets' CSV; an export applies as no change and has no secrets | By hand |
| api.md | A tenant's or read-only token gets nothing more; unknown parameters and limits are refused | By hand: about 60 requests, some with live calls |
| leases.md | The kernel stops a frozen or cut-off server's packets | Runs, and reading |
| addresses.md | ARP and fixed addresses protect the phones that its table says | Runs |
| Not checked | Silence targets under 5 s; TLS; second flows; `hook`; changes of members; lost unsynced writes; upgrades; the web page; HEP; the package | |

The reading covered calls, dialogs, transactions, SDP, SRTP, the parser, authentication, the registrar, trunks, the server's core, the link between servers, the gate,
the store's client, the archive and both sinks. It did not cover the store's members, leases, the relay's engines or the transports. The RFCs and the behaviour of etcd,
nftables, SQLite and PostgreSQL were taken from memory, not opened. It found nothing in the store's client, the gate, the archive or the sinks.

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
| A10 | A stolen password's binding outlives the password | By reading | **Left**, with the remedy in the runbook. Dropping bindings at each new hash would also silence a tenant whose realm changes. |
| A11 | A mistyped tenant gives an empty bill | No check of the name | Fixed |
| A12 | **One call's audio reached another tenant's call** | A restarted server gave a port to a new call while an old end still sent to it from the same IP address, and latched onto that | Fixed: [latching](latching.md) |
| A13 | 3 s billed too much | An ACK counted as a sign of life, but an end that has hung up sends one too | Fixed |
| A14 | **A server cut off from its phones was never replaced** | The others had just rejoined, held no address and so had nobody to probe | Fixed |
| A15 | **A call lost**, and about 1,035 ms of silence after each restart of the whole cluster | A new server's first SYN to its peers died at the gate. After the 1 s timeout its queue was dropped, with a TCP phone's re-INVITE. | Fixed: it dials under the lease, and replays what a link lost |
| A16 | Up to 14 s billed too much | A moved address took each recently audible end as alive now | Fixed |
| A17 | Audio 1.4 s old after an outage | Probably the phones' own ARP queue | Not seen since the rig shortened that queue |
| A18 | An address went home 4 ms after a restart | No other server was steady; the docs left that out | Now in the docs |
| A19 | **Two records for one attempt**, one of them unbilled | A TCP phone repeats its INVITE on a new connection, is challenged again, and raises CSeq, from which the call's id derives | Fixed in the simulation, not rerun here: an INVITE with a stale nonce is challenged only if its call does not exist. The price is one read, and a 503 where the second call used to go through. |
| A20 | **A carrier's leg never got BYE** after an outage of 40 s | Events that had queued ran the timers before the call heard of the outage | Fixed |
| A21 | **An 18.6 s call billed 1.4 s** | An heir died before its first heartbeat, so the next knew only the last saved sign of life | Fixed: the claim carries it |
| A22 | An attended transfer failed after an outage | Its 3 s ran through the suspension | Fixed |
| A23 | Without a majority, a hang-up is billed to a later copy of its BYE or to the end of the outage: 1.8 s billed as 36.8 s. So is a consultation whose transfer waited. | Anchors' reports that had waited behind a save were dated from their step, so the end seemed alive until then. A suspended holder also forgot a BYE after 5 s, and a replayed one was dated from its replay. | Fixed in the simulation, not rerun here: events carry their arrival, and a holder keeps BYEs through a suspension. The consultation is a **known fault**. |
| A24 | A callee answers during an outage of 40 s and gives up; 38 s are billed though nobody spoke | The answer's time is taken before its save. The first fix moved it when the outage was reported, which missed an answer that came before the lease lapsed and a BYE that was ahead in the queue. | Fixed in the simulation, not rerun here. The checker lets a call start anywhere between the two 200s, so it showed only as a failed hold. |
| A25 | 5.4 s of silence on a server cut off from its phones | 4 s after the start it had few ends to probe | **Open** |
| A26 | After an outage of 40 s, a TCP phone stayed unregistered for another 76 s, through further faults, and missed its BYE | Not traced. Its REGISTER was stuck in the connection, and nothing reset that. | **Open** |
| A27 | A hold sent as every node was killed got no answer, though one of its copies came a second after the cluster was back; the phone hung up | Not traced | **Open** |
| A28 | **One packet relayed 5 to 7 times**, to five ends, as the first audio after every node had restarted | Each lane of the packet ring got every frame between its `bind` and its joining the fanout group. The ends were sending all the while, and the copies were fresh enough to relay. Parking was the first suspect, wrongly. | Fixed, not rerun here: lanes get their rings after they have joined. Without that, a test that sends during the start saw copies in 5 runs of 5. |
| A29 | Four transfers got 480, 1 to 19 s after an outage of 40 s | No live binding was lost: each target's grant had run out in the outage, with its refresh unanswered. But all four were on servers that outlived the outage and expired them, where an heir would have honoured them. The UDP phone was back 0.3 s after its 480. The three on TCP took 16 to 20 s from the outage's end, about 55 s from their first REGISTER, which fits TCP's back-off. With the binding gone, no heir knew of a connection to reset. That may be A26 too. | Fixed, not rerun here: nothing expires in an outage, and each binding gets a full interval after it |
| A30 | A caller on TCP got 480 during a drain | No registration was involved: the callee was a carrier. The caller's address moved while the call rang, so it was asked with OPTIONS in the early dialog, and answered 481. The recorder keeps no early dialog as a caller, though a 180 with a tag makes one (RFC 3261 §12.1). | The recorder is wrong, and is unchanged. **Open** in the server: a caller that answers so is still there, and gets 480 where other calls lost in ringing get 503. |
| A31 | Around outages of 40 s, calls are billed up to 75 s too much, and three of 10 to 22 s are billed 0. One carrier's leg was billed 4 s too much after every node had restarted. | Not traced here | Found |
| A32 | Just after outages of 40 s, holds and transfers fail: a leg has ended before its re-INVITE, or the transfer gets 481 or 503. Two ends were never cleared. | Not traced here | **Open** |

"Fixed" means that a change landed and, for what a run had shown, that later runs did not show it. A12 and A21 are too rare for that to prove much.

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

Some of the lengths are calls billed 0 whose caller got a BYE with its 200; there the rule seems to measure to the end of the script, and may be what is wrong.

A verdict shows five cases of each broken rule, and only those were read, but for A28.

**No run with floating addresses and every kind of fault has been clean.** Three small runs were: two machine losses (one only after a wrong check was replaced), and `record` against a loopback cluster without faults.
Only the second row and the fourth to sixth ran long enough to draw nearly every fault of their day. No run lost a record or a confirmed import, or had two nodes send from one address.

P2 failed in two runs, with gaps of up to 1.3 s. In both, servers had lengthened their leases for lack of processor time, and in the first the gaps began before the drain.
The other runs' worst gaps in a drain were 41 to 142 ms. P2 held in the three runs on quiet machines.

## Checks that were wrong

Each was replaced, and the earlier histories were judged again.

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

One is uneven, and is unchanged: it excuses a 480 for a grant that ran out in an outage when the phone is dialled, but not when it is a transfer's target. The stricter half found A29.

## Changes to tests, judged from outside

| Change | Verdict |
|---|---|
| Random faults: the next fault comes 8 s after one whose phones are probed, where it was 6 to 8 s | As strict. No limit changed, and a probe that still rings at the next crash may be dropped under P1. |
| Fixed addresses: `settle_s` from 15 and 6 to 35 | Right. An INVITE to a dead address takes 32 s to fail. A stuck call now has that long to clear too, which is the documented time. |
| Separate machines: no phones that send everything to their outbound proxy, and audio on the first victim's calls and 30% of the others | **Weaker**, for stated reasons. A pass says nothing of 8,000 calls with audio, or of those phones, which fixed addresses do not protect. Both limits belong beside its figures. |
| `TestAMirrorReportsTheDifferenceAfterAGap`: the reader has a folder of its own | Stricter. Its assertion is the same. It waits for the reader's file of members, which the writer's client could write before. |
| `last-server`: no limit on `wrong_refusals` | **Weaker**, by more than its reason needs. A full server must send 503, which the limit counted from 5 s after the fault. But the same limit caught any other status and calls left unanswered, and now nothing in this scenario does. The 271 refusals of the failed run are not shown to be all 503. Excusing only a full server's 503 would be as strict. |
| `rolling-restart`: a drain gets 30 s before the kill, where it got 18 s | **Weaker**, and right. A drain may wait 20 s for ringing calls and is promised within 30 s, so 18 s asked for more than the product claims. No limit changed. The next drain also comes 2.5 s after a restart, not 1.8 s, which that reason does not need. |
| `growth`: a warm-up of 130 s, where it was 70 s | As strict for the faults: the same size, faults and limits. **Weaker** as a load: phones boot at 13,000 a second, not 24,000, and calls fill at 1,200 a second, not 2,300. It came in one commit with a fix for the overload that a run had shown, so a pass does not show that the fix bears the old rate. |
| Simulation: CSeq is not judged once a dialog is over | **Slightly weaker**, and right: such an end answers 481 whatever the number. It excuses more than the stray BYE, though: any request, a reused number too, from the moment that our BYE is sent, even if that is lost. |
| Simulation: an ACK without an answer after a CANCEL | **Weaker**, by more than its reason needs. Once a CANCEL has been sent, every dialog error that the end reports is ignored, of any kind and with floating addresses too. Excusing only that ACK, with fixed addresses, would be as strict. |
| Simulation: a transfer's target may ring again | **Weaker** in one way: the story takes any number of rings, also where addresses float and a second would be a fault. It does require that exactly one callee keeps the call. |
| Simulation: the SRTP phone always makes the offer | No check changed, and the old expectation was wrong. **Less is covered**: no story has SRTP with a late offer. Provisioning the phone for SRTP would have kept that case. |
| Lab: an address handed over before the fence is local | **Weaker** for missing re-INVITEs, and right: a planned move needs none. Such a phone now fails the run if it does get one. An end that was local at the fault, but whose address left before the fence, is now held to neither rule. |
| Lab: bindings are counted by device | **Weaker**, by more than its reason needs. The device's name is the server's own, so a server that takes one phone for two passes. Counting by extension, and excusing only phones that lost power, would be as strict. |
| Lab: audio between servers is known by its destination port | As strict. The link sends only to other nodes' link ports, and all of those count. The old test, by source port, would have seen none of it once the link sent from other ports. |
