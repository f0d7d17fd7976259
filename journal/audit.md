# An independent audit

## The problem

The lab was written together with the server, so the two could share a misreading of SIP or of a promise. `audit/` is a second recorder and checker.
It was written from the requirements, `docs/` and `--help`, before any of the server's or the lab's code was read. Like the rest, it is a model's work.
[audit/README.md](../audit/README.md) says how to run it.

Three choices did most of the finding:

- **Parties are told when the next fault comes**, and a third of their pauses end within 3, 30 or 200 ms of it. A1, A3, A13 and A15 each need a request in flight at a fault.
- **Faults follow one another on one cluster**, 6 to 15 s apart. A14 needs two servers that have just rejoined, and A12 one that has just restarted.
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

@FINDINGS@

## Runs

All ran on a shared 32-core virtual machine whose load average was between 50 and 170. Each has 400 phones and 7 to 10 new calls a second.

@RUNS@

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
| One re-INVITE for each lost server | The recorder stopped reading `status` with the load, and missed servers that the busy machine then lost. | It reads to the end. |

## Changes to the lab's tests, judged from outside

| Change | Verdict |
|---|---|
| Random faults: the next fault comes 8 s after one whose phones are probed, where it was 6 to 8 s | As strict. No limit changed, and a probe that still rings at the next crash may be dropped under P1. |
| Fixed addresses: `settle_s` from 15 and 6 to 35 | Right. An INVITE to a dead address takes 32 s to fail. A stuck call now has that long to clear too, which is the documented time. |
| Separate machines: no phones that send everything to their outbound proxy, and audio on the first victim's calls and 30% of the others | **Weaker**, for stated reasons. A pass says nothing of 8,000 calls with audio, or of those phones, which fixed addresses do not protect. Both limits belong beside its figures. |
