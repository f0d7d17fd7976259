# The audit of format 2

## The problem

After 5ba84b4 the product gained the ledger, a lease of 30 ms, adopted connections, overload control and the handling of half-failures. [The audit](audit.md) knew none of them,
and still excused what the documents no longer did: any 503, any connection that broke with its server, and a binding that ran out in an outage.
It was extended from the documents alone, by a model that had written none of the code. [The new promises](audit.md#promises-that-came-after-5ba84b4) are listed with the old.

The machine was shared, and its load average was between 50 and 360. A starved cluster breaks every rule that has a time in it, so those runs
show only faults of logic. It found most of them by two old choices: faults that follow one another on one cluster, and phones that write in pieces.

## Findings

| | What was seen | Cause | Outcome |
|---|---|---|---|
| A64 | **P5**: a server that had inherited addresses answered no new registration, for good; 176 time-outs in one run | The lamps named an address under a later revision, so the ledger refused the registrar's writes | Fixed, and not seen again |
| A65 | After an outage of 40 s, 9 to 37 adopted connections of idle phones were reset 10 s later, for a `gap` | Probably the phones' own TCP was still backing off | **Open** |
| A66 | After a single kill, 4 to 7 of 17 adopted connections were deaf for 10 s and then reset. In one starved run, one stayed deaf and was not reset, and its call was lost. | Not traced. Each adoption had taken over 0.6 s, and each phone wrote 20 times a second. | **Open** |
| A67 | A TCP phone's hold got no response at all | It was passed to an owner behind a blocked port, and forgotten before that was replaced | Fixed: it is kept for as long as its sender waits |
| A68 | A server that was already fenced put its addresses back, and named the trouble `address_removed` | Its warden had removed them | Reported. The gate kept it silent. |
| A69 | 3 s of silence after the leader was killed, on a busy machine | The root had a leader in 0.18 s, and the ledger in 2.5 s | **Open** |
| A70 | Busy lamps stayed dark for 10 to 13 s after an outage | Not the lamps: a TLS callee's responses did not reach the owner, as in A65 | As A65 |
| A71 | **P6**: a call of 6.1 s was billed 7.8 s | Its server was drained for being cut off from the phones, so its ends were not in doubt and a 481 dated the end | Fixed |
| A72 | A call that got 503 from a slow store had the status 603 in its record | Not traced by the audit | Fixed |
| A73 | **P1**: 18 ends heard nothing for 6.6 s, until the fault was undone; two calls were billed that time | A server that was cut off from its phones was drained, and one of its four addresses did not move, since it waited for calls that ring | Fixed. The same seed then gave 3.4 s. |
| A74 | Three ends got audio that was 1.03 s old as a cut from the phones ended | An address had gone home to the server during the cut. Probably its kernel queued the packets for ARP. | **Open** |
| A75 | On idle virtual machines, a server was replaced without a fault 70 s after its start | It was late for its lease of 30 ms | By design. The gap was 167 ms, and no call was lost. |
| A76 | A new INVITE to a fixed address whose server had just been replaced got 481, once | Not traced | **Open** |
| A77 | One end was heard for 2.2 s after its hold had been confirmed, with fixed addresses | Not traced. A server's port 7404 had just been blocked. | **Open** |
| A78 | A server that was set aside for a cut link got no work for 200 s after the link was mended | It named the trouble `starved`, on a machine that all servers shared | **Open**. Its fixed address was out of use meanwhile. |
| A79 | A call of 33.1 s was billed 22.0 s | It was answered 0.47 s before an outage, on a starved machine, and billed from the outage's end | A50, for a slower save than the check excuses |
| A80 | An end was not cleared for 75 s after its transfer, through two outages | Not traced. Its peer's connection was one of A65's. | **Open** |

## Checks that were wrong

| The check | Why it was wrong | Now |
|---|---|---|
| No packet is relayed twice | A carrier that sends from another port than its SDP's now gets its audio at both. | Copies at two ports, from one source, pass until 0.3 s after its re-INVITE is accepted. |
| An address returns within a second only if a fault of its holder began after it took the address | The address was on its way home as the drain began. | A drain that began up to 1 s before counts too. |
| Every SRTP packet from a known anchor is authentic | One was under the key of an offer that the phone had just refused with 491. | A packet that is authentic by that key counts as silence. |
| The status names a cut from the phones | Nothing can test a server that holds no address. | Only if it held one 4 s before the cut ended. |
| No call misses 2% of its audio 5 s into a bad link | It counted the packets of a stall of the whole machine. | The recorder's own stalls are taken off, as for silence. |
| A server that is cut off stops within four leases | A lease of 30 ms can grow to 640 ms. | 640 ms, which is what four leases were. |
| The test's short run fails on any finding | On a starved machine, two runs of three broke a bill's limit of 0.2 s. | **Weaker**: it leaves out eight rules that one slow write can break, and four more if the recorder stood still for 0.1 s. That was [undone later](steady-ci.md). |

The first surges also drowned the recorder in its own retransmissions, so that its phones answered too late and calls got 480. A surge now has 2,500 calls open at most.

## The runs

They have four servers, 400 phones, 10 calls a second and the default lease. "Starved" means that the run broke the limits on gaps, bills and re-INVITEs while whole seconds were lost to other programs.
Those cases were sampled, not all traced.

| Commit | Seed and aim | Faults | Calls | Failed on |
|---|---|---|---|---|
| 16116cb | 301, the old faults | 19 | 3,204 | A64, A65; a wrong check |
| 16116cb | 302, the same with `--fixed` | 19 | 3,073 | A wrong check |
| 3759f49 | 303, a surge, disks and a warden | 5 | 1,334 | A64; starved |
| 3759f49 | 304, bad links | 5 | 3,370 | A67; starved, and a replacement took 6.2 s |
| 3759f49 | 305, a new secret | 12 | 1,881 | A68; two wrong checks; starved |
| 6a4a218 | 303 again | 3 | 1,366 | A66; the recorder drowned |
| 6a4a218 | 304 and 305 again | 15 | 3,721 | Starved |
| 6a4a218 | 309, crashes | 6 | 1,772 | A66; starved |
| d816ef2 | 311, all faults | 14 | 2,986 | A65, A69, A70; starved in a surge |
| d816ef2 | 312, the same with `--fixed` | 16 | 3,051 | A wrong check; starved in two surges, which delayed a BYE by 3.5 s and billed 2.8 s of that |
| 54406e9 | 313, half-failures | 9 | 2,381 | A wrong check; one bill 0.21 s short |
| 54406e9 | 314, disks and cuts | 12 | 2,127 | A71 |
| 54406e9 | 315, three servers, half-failures and power | 12 | 2,255 | Nothing |
| e73c741 | 316, outages | 5 | 1,804 | A65, A66; starved |
| e73c741 | 317, `--fixed`, a new secret | 17 | 4,331 | A76; starved, and a hold that got no answer was not traced |
| e73c741 | 318, five surges of 3,000 a second | 0 | 1,483 | A72; starved |
| c96bcce | 319, four such surges on 12 cores of its own | 0 | 1,143 | Nothing. One server set up all but 469 of the 72,098 calls. |
| c96bcce | 320, outages and cuts from the phones | 8 | 2,140 | A65, A70, A73, A74; a wrong check |
| 7321c8e | 321, three surges of 8,000 a second, two with a loss, on 12 cores | 2 | 960 | Nothing. 99% of the refusals took under 0.7 s, and the worst gap without a fault was 156 ms. |

### On separate machines

Three 4-core virtual machines were each a member and a server at 6a4a218, with fixed addresses, and a fourth ran `audit record` with 1,000 phones and 20 calls a second. The eight faults were
a loss of power; the same behind a partition; a partition alone; losses of power followed by an old disk, an empty one and an empty ledger; and by all three nodes, and by two.

**Of 6,694 calls none broke a promise**, and the worst silence outside outages was 341 ms. The first verdict failed four bills. Its list of faults dated an outage from the first of three losses of power, and the majority went only with the second, 0.45 s later.
The times were corrected from the nodes' logs, and the four calls are then A50. This run also showed A75. It was not repeated on a later commit.

### The last runs

All are on e95ccf3, side by side. The first six lasted 5 minutes, and the last two 45 s. The machine's load average was 230 to 350 throughout, partly from these runs and partly from other programs.
"All faults" leaves out the surges and the new secret, which have runs of their own.

| Seed and aim | Faults | Calls | Failed on |
|---|---|---|---|
| 501, all faults | 15 | 3,445 | 43 connections (as A65 and A66); 31 bills and 9 carriers' legs; 27 extra re-INVITEs; 5 lamps; two calls that got 480 in a cut from the phones; 0.17 s of audio after a hold |
| 502, all faults | 17 | 3,562 | 17 connections; 19 bills and 3 legs; 4 extra re-INVITEs; 1 lamp |
| 503, the same with `--fixed` | 4 | 3,655 | A78, which ended the run's faults; A77; 1 bill |
| 504, the same | 22 | 3,936 | 5 bills; 1 end with extra re-INVITEs; audio after a hold or a transfer 4 times |
| 505, a new secret, cuts from the phones and power | 27 | 3,728 | **P2**, 1,082 gaps of 200 ms or more; 3 bills |
| 320, outages and cuts from the phones | 12 | 3,422 | 34 connections (as A65); 8 bills, one of them A79; 33 extra re-INVITEs; 4 lamps; A80 |
| 506, surges of 8,000 a second | 2 | 1,050 | 25 gaps of 200 ms or more; 7 bills and 1 leg; 60 extra re-INVITEs |
| 507, the same with `--fixed` | 2 | 1,060 | 20 gaps of 200 ms or more |

**None of the eight was clean.** In 23,858 calls and 101 faults no saved call was lost or silent for 5 s (the worst was 4.0 s, in a cut from the phones), none had two owners or two records or none,
and no record or import was lost. Most of the rest has the look of starvation: an extra re-INVITE is the probe that follows a late answer to OPTIONS, and the same surges were clean on cores of their own (seed 321).
That is a judgement from samples. The resets after an outage (A65) also came in a run that was not starved, and a bill can be wrong by 2.5 to 3 s when its call ends as a cut from the phones begins, which was not traced.

Three more runs of 4 minutes followed on the same code, with all faults in the draw and a load average that fell from about 70. The machine was less busy, but not idle.

| Seed | Faults | Calls | Result |
|---|---|---|---|
| 901 | 20 | 3,273 | Clean. The worst silence was 2.2 s, with a blocked port. |
| 902 | 27 | 3,269 | **Fails.** 23 connections at two addresses of a healthy server were reset 4.4 s after another server's blip. The lost server had been their backup, and a new one was named within 12 ms. Not traced. The secret was changed earlier in this run. |
| 903, `--fixed` | 16 | 3,082 | Clean. The worst silence was 2.3 s, in a pair cut. |

So most of what the crowded runs showed did not come back, but the audit is not clean.
