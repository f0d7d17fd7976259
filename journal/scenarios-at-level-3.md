# The small scenarios and the scripts, run again

Each scenario ran once with the seed 730113, on five to eight cores of a machine that did other work too. The build was 98bdba91, or one of about 72520018 where the row says "later".

| Scenario | Result |
|---|---|
| `browsers`, `slow-disks`, `small-rooms`, `small-wss-and-ipv6`, `starved-members`, `sites-cut-and-loss`, `sites-flapping-link`, `sites-lossy-link`, `sites-one-way-link`, `sites-pair-cut`, `sites-subnets`, `sites-subnets-cut`, `sites-uplink`, `sites-uplinks-in-turn` | Passed. |
| `disks`, `false-death`, `majority-loss`, `site-loss` | Passed later. |
| `sites-bgp`, `sites-segment` | Failed, with 503 for 135 and 33 of the lab's probing calls, at a load of over 200. Both passed later, at a load of 40. |
| `small-recordings`, `contact-centre` | Failed, for a drain's gap of 485 ms and an offer 1.8 s late. The lab itself ran too late in both. They were not repeated. |
| `half-failures` | Void. |
| `very-slow-moves` | Failed by [an error of the lab](attempts-moves.md). |

`small-contact-centre` and `small-site-loss` each passed 12 runs of 12 on busy cores before CI took them.

Of 151 scripts on the store, trunks, sound, stress and histories, 148 said ok at 53207820.

- `history-deaf-home-bills-without-doubt` showed its bug once, on shared cores, and said ok when it was repeated. That was not traced.
- `store-rescue-crowded-out-by-copies` twice had a listing refused with "the store does not answer", and then passed. That was [a bug](bugs/full-archives-refuse-first-query.md).
- `store-forced-learner-crashes` did not reach its check, since a member is now a learner in both logs for only milliseconds. It was made to try until it catches those. It then said ok, and BUG on c33e5c9.

At 0a7336b6 all of the 160 scripts that showed the bugs of ca0c8924 said ok. At 0f1e78eb, so did 73 of 74 later ones. `store-force-in-upgrade-bills-short` stopped short on crowded cores, and said ok when it ran again.

## At full size

| Scenario | Seed | Build | Cores | Result |
|---|---|---|---|---|
| `harborline-browsers` | 279960 | a8319ee8 | 32, at a load of 380 from other work | **Failed**, and lost 4,597 saved calls. That is [the open bug of starved clusters](bugs/starved-cluster-loses-calls.md). |
| `outage-at-peak` | 630056 | a8319ee8 | The same | Stopped, since it starved the other work. |
| `centre-in-two-sites` | 5120447 | 06e6c0e0 | 32, beside one test | Passed. |
| `outage-at-peak` | 630056 | 06e6c0e0 | The same | Passed. |
| `harborline` | 280501 | 06e6c0e0 | 32 | Passed, with silences of 233, 97 and 62 ms. |
| `far-sites` | 730113 | 06e6c0e0 | 32 | **Failed** for [a drain's gap of 425 ms](bugs/large-sites-break-limits.md). |
| `rolling-restart` | 730113 | 06e6c0e0 | 32 | **Failed** for [a drain's gap of 232 ms](bugs/drain-gap-in-a-rolling-restart.md). |
| `outage-at-peak` | 417733, 862051, 194406 | 93818f49 | 16 each | Passed. |
| `false-death` | 552190 | 93818f49 | 8 | Passed. |

At 93818f49 a recorded history of 1,331 calls, through two power cuts, two pauses and two drains, broke no promise. `sites-quarter` did not run.
