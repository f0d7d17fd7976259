# The audit's runs

Every run of [the audit](audit.md), the failed ones too. A number such as A12 is one of its [findings](audit.md#findings).
The runs after 5ba84b4 are in [the audit of format 2](audit-format-2.md#the-runs).

## Without TLS and SRTP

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

Every run on 14ec3b7:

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

**Nine of the twelve were clean.** A25 and A42 to A45 were open.

No run lost a record or a confirmed import.

## With TLS, SRTP and second flows

These shared a 32-core virtual machine, with about 4 cores each. They had four servers and 10 calls a second unless they say otherwise. Most aimed at a few faults, for 70 to 140 s.

| Commit | Seed and aim | Faults | Calls | Failed on |
|---|---|---|---|---|
| 816a05c | 201, drains and new members | 11 | 1,388 | A46 |
| 816a05c | 202, `--fixed`, crashes | 5 | 1,309 | A wrong check; 3 s of silence (A49) |
| 816a05c | 203, all faults for 5 minutes | 24 | 4,022 | A46; a wrong check |
| 816a05c | 204, the same with `--fixed` | 28 | 4,172 | A46, A49; one resume that got only 100, taken for A49 |
| 1e9cd46 | 205, crashes and cuts; 206, drains; 207, three servers | 38 | 5,739 | Nothing |
| b2ce0d0 | 208, 90 calls a second | 6 | 10,620 | Void: the recorder ran out of files, and its phones connected over 10 s before they registered |
| 0f33d93 | 209, `--servers 3 --rate 55 --talk 120s --phones 1500 --length 75s --faults power-off`, on 12 cores | 6 | 6,532 | Nothing. Up to 1,589 calls on the lost server, and 235 ms of silence. |
| 6ffe56d | 210, cuts from the phones; 211, the same with 6 calls on a server | 23 | 2,314 | Nothing. The worst silence was 2.7 s. |
| 6ffe56d | 212, outages | 6 | 1,662 | A50 |
| 6ffe56d | 213, `--fixed`, crashes and drains | 8 | 1,673 | Nothing |
| cd0be85 | 214, `--fixed`, crashes and cuts at 20 calls a second | 12 | 3,512 | Nothing |
| cd0be85 | 215, `--fixed`, outages | 13 | 1,690 | A50, A51 |
| 42072f9 | 216, `--fixed`, and 217: outages at 15 calls a second | 22 | 5,745 | A50; 2.8 s of silence (A54) |
| ebb634f | 218, `--fixed`, and 219: crashes and cuts at 15 calls a second | 26 | 6,198 | A55, in 219; 1.3 s of silence (A56) |
| ca41a56 | 1, by `audit record` on loopback | 4 | 405 | A50 |
| e821e07 | 220, all faults for 5 minutes | 28 | 3,841 | A57 |
| e821e07 | 221, the same with `--fixed` | 26 | 3,799 | Nothing |
| Before A57's fix | 222, crashes, with ports reused from here on | 3 | 865 | A57: 43 stray messages, 7 early BYEs |
| 9c7f127 | 223, `--fixed`, broken drains at 20 calls a second | 13 | 3,799 | A58; A51 once billing was held to 1 s |
| 9c7f127 | 224, `--fixed`, three servers, drains and new members | 12 | 2,654 | Nothing; 1 s of silence (A59) |
| 0c6451b | 222, crashes and cuts; 225, drains and outages | 21 | 3,812 | A wrong check, in 222 |
| 3b2d33d | 226, outages; 227, three servers; 228, `--fixed` | 32 | 6,272 | A wrong check, in 227 |
| 88cdc3a | 229, `--fixed`, and 230: broken drains | 24 | 6,414 | Nothing; 1 s of silence (A59) |

### The last three commits

Each run is `--length 5m --servers 4`, four at a time on 16 cores. Seeds 101, 104 and 3, which failed on 14ec3b7, leave out `new-member` so that their faults come in the same order.
The last change to the product is in 5480afc. Its runs went six at a time on 24 cores, and its seed 3 includes `new-member`.

| Commit | Seed | Faults | Calls | Failed on |
|---|---|---|---|---|
| 506c656 | 101 | 25 | 3,965 | A62; a wrong check |
| 506c656 | 3, `--fixed` | 25 | 4,150 | A60 |
| 506c656 | 104, 301, 302 and 304 | 106 | 15,764 | Nothing |
| 506c656 | 303 and 305, `--fixed` | 53 | 7,575 | Nothing |
| 3b3ab1a | 101 | 25 | 3,986 | Nothing |
| 3b3ab1a | 104 | 26 | 4,003 | Nothing |
| 3b3ab1a | 311 | 26 | 3,889 | Nothing |
| 3b3ab1a | 312 | 25 | 3,987 | Nothing |
| 3b3ab1a | 314 | 26 | 3,933 | A wrong check; nothing when judged again |
| 3b3ab1a | 3, `--fixed` | 25 | 4,152 | Nothing |
| 3b3ab1a | 313, `--fixed` | 26 | 3,948 | Nothing |
| 3b3ab1a | 315, `--fixed` | 29 | 4,097 | Nothing, but 4.8 s of silence (A63) |
| 5480afc | 314 | 26 | 3,924 | Nothing |
| 5480afc | 403 | 26 | 3,933 | Nothing |
| 5480afc | 3, `--fixed` | 26 | 4,007 | Nothing |
| 5480afc | 315, `--fixed` | 29 | 4,084 | Nothing |
| 5480afc | 402, `--fixed` | 27 | 3,898 | Nothing |
| 5480afc | 401, `--fixed --faults cascade,kill` | 28 | 3,925 | P6: a call of 17.7 s was billed 15.6 s |

On 3b3ab1a seven of the eight were clean as they ran, and the eighth once its check was mended. **On 5480afc five of the six were clean.**
In the sixth, a call's owner was lost within 150 ms of the answer, before it had saved the caller's ACK. The heir first heard from the caller 2.35 s after the answer, and dated the answer 250 ms before that.
This is one of the [known errors](../docs/reference/call-records.md#known-errors) of a bill, and the check did not excuse it. The carrier's leg was billed in full.

The worst silence on 5480afc was 2.8 s, in seed 314, when a server could not reach its phones. In a cascade it was 1.2 s, in seed 401. A59 was open then.

## On separate machines

Three 4-core virtual machines were each a member and a server, with fixed addresses, and a fourth ran `audit record`. A power loss killed a node without closing its connections,
and dropped its unsynced writes. The parties were not told when faults would come, no phone was behind NAT or on TCP, and the rules that need MAC addresses did not apply.
An outage's end is known only to the second, from `status`.

The full plan has 11 faults: power lost on one node; the same in silence, behind a partition; followed by an old disk, and by an empty one; on two nodes; on all three, twice briefly and once for 38 s; a cut, a freeze and a drain.

| Commit | Load | Faults | Calls | Worst silence outside outages | Failed on |
|---|---|---|---|---|---|
| 758184e | 400 phones, 10 calls a second | The full plan | 4,270 | 460 ms | Nothing |
| 0ff80e2 | 1,000 phones, 25 calls a second | Six losses of power in 70 s, three of them on every node | 10,766 | 462 ms | Nothing |
| 14ec3b7 | 1,000 phones, 20 calls a second | The full plan | 8,844 | 499 ms | Nothing |
| 506c656 | The same, a third of the phones with SRTP | The full plan, and three more losses of power while one node's clock was an hour ahead | 10,061 | 281 ms | A61; a wrong check. The clock changed no bill. |
| 3b3ab1a | The same | The same, and five more cuts | 11,767 | 264 ms | One call, whose phone wrongly hung up after a refused callback. The recorder was mended, and the run not repeated. |
