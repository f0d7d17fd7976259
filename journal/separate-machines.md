# What separate machines showed

On one machine the network is free and the processor is scarce. On virtual machines joined by tunnels it was the other way round: a machine carries about 100,000 packets a second
each way at an MTU of 1,500, the tunnel uses up to two of its cores, and the least round trip is 2 ms. Addresses could not move, so every run has fixed addresses, UDP and no NAT.

## Every run

| Run | Commit | Machines | Verdict | What happened |
|---|---|---|---|---|
| `fixed-addresses`, all audio | d78d7f9 | 12 servers of 4 cores, 12 for the endpoints | fail | The servers were full and lost 4% of packets. No survivor lost its lease. Claims took 190 to 970 ms. 1 call lost; 159 without a record after 15 s, of phones whose BYE went to the dead address; a carrier's 403 was passed on. |
| `separate-machines`, all audio, 30% of phones sending everything to their proxy | before b6e7b9f | 12 of 8 cores, 12 | fail | 164 calls lost. The ones traced were lost to queues of up to 4 s in the tunnels, also before any fault, or were proxy-only phones or had a re-INVITE on its way to the dead address. |
| 30 minutes with 1% loss on all that servers send, 4,000 calls with audio, no fault | b6e7b9f | the same | not judged | No lapsed lease and no takeover; about 57,000 calls, none lost or refused. Four servers lengthened their lease at times, to 301 ms at most. |
| `separate-machines`, audio on the first victim and 30% of the rest, no proxy-only phones | 0e79ff2 | 12 of 8 cores, 11 | fail | Power loss, clocks set an hour ahead and back, a partition, a freeze, a restart. No second owner, stale packet, or missing or double record. 3 of 14,963 calls lost, the two traced to an end's own re-INVITE on its way to the dead address. |
| `growth`, 70 s of warm-up | b16e994 | 100 servers, 5 members, 61 | not judged | A cascade during the warm-up, before any fault. |
| `growth`, 130 s of warm-up, audio on the first server and 10% of the rest | e56fe68 | the same | fail | It carried 80,000 calls. One server frozen: median silence 264 ms, p99 1.1 s. Eight cut off: median 1.9 s, p99 7 s, 461 calls lost in all. When all calls hung up at once it cascaded again, and the records could not be read. |
| `separate-machines`, audio on the first victim and 50% of the rest, no proxy-only phones | caaed96 | 12 of 8 cores, 8 | not judged | My observer's configuration was wrong, so there is no history. The endpoints lost no call. |
| `separate-machines` as shipped: all audio, and proxy-only phones | c29164e | 12 of 8 cores, 11 | fail | Audio was over 1 s old before any fault, and calls were lost on servers that no fault touched: 326 in all, 312 of them to silence. 17,251 reports of stale audio, 3 missing re-INVITEs, 2 wrong hold states, 7 wrong refusals. Only the victims were fenced, no call had two owners, and records were one to one. |
| `separate-machines`, audio on the first victim and 50% of the rest, no proxy-only phones | 7cbbf11 | 12 of 8 cores, 8 | fail | 861 reports of audio over 1 s old, all before the first fault and most from the first server. One call lost: see below. |
| The same with 30%, and the first server on another machine | f977ade with the fix of cffd99e | the same | not_run | **Every `pass` figure met**: none of 14,947 calls lost, worst silence 649 ms, all 500 phones rang. The verdict is `not_run` because the lab cannot watch a remote link for `actions_after_lease`. |

The fourth run is a weaker test than the second: less audio, and without the phones that fixed addresses cannot protect. The sixth fills half as fast as the fifth. The scenario files keep the stricter settings. For the sixth, gaps under 150 ms
and registrations were cut from the endpoints' logs to bring them home, and the store's history was lost with the store, so it says nothing of owners or re-INVITEs.
Three quarters of its servers had 2 cores, most of which the tunnel took.

The last run leaves out 70% of the audio of calls away from the first server, and the phones that send everything to their proxy, which fixed addresses cannot protect.
No run with those phones has had a network that could carry its audio. I take the late audio for the tunnels' queues, since it came before any fault and went with less audio; I did not measure the queues again.
The power loss was a packet filter and a kill, with the unsynced writes dropped 1 to 18 s later. Clocks were set an hour ahead on one member and an hour back on another.

## A replacing INVITE from the wrong address

The lost call's carrier had sent a re-INVITE to the dead address, so it answered ours with 491 and was offered a new dialog. Its leg had fallen back to the owner's address in the moment before the trunk registered again,
and a carrier takes a new dialog only from the registered address, so all five tries failed. The replacing INVITE now takes the trunk's present flow.

## The cascade

The store's leader had sent 20 GB and dropped 1.3 million packets, where no other member had sent 2 GB. Every node read from it, and it sends each write to four followers. As its link filled,
some servers' writes hung for 3 s. They asked to be replaced, and others, whose writes happened to pass, fenced them: 57 asked within 20 s, and each takeover added to the load.

The rule had been that a server which asks ignores others' requests for 3 s. That covers a store that stalls for everyone, and not one that is slow for some. A server is now replaced on its own
request only if no other has asked for 30 s, and nodes that are not members read from followers. The second change was in the sixth run; **the first was not, and has not been run at this size.**

Memory was not flat either: each server holds the whole directory, and had 425 to 620 MB with 600,000 phones against 140 MB with 60,000.
