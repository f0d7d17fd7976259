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

The fourth run is a weaker test than the second: less audio, and without the phones that fixed addresses cannot protect. The sixth fills half as fast as the fifth. The scenario files keep the stricter settings. For the sixth, gaps under 150 ms
and registrations were cut from the endpoints' logs to bring them home, and the store's history was lost with the store, so it says nothing of owners or re-INVITEs.
Three quarters of its servers had 2 cores, most of which the tunnel took.

## The cascade

The store's leader had sent 20 GB and dropped 1.3 million packets, where no other member had sent 2 GB. Every node read from it, and it sends each write to four followers. As its link filled,
some servers' writes hung for 3 s. They asked to be replaced, and others, whose writes happened to pass, fenced them: 57 asked within 20 s, and each takeover added to the load.

The rule had been that a server which asks ignores others' requests for 3 s. That covers a store that stalls for everyone, and not one that is slow for some. A server is now replaced on its own
request only if no other has asked for 30 s, and nodes that are not members read from followers. The second change was in the sixth run; **the first was not, and has not been run at this size.**

Memory was not flat either: each server holds the whole directory, and had 425 to 620 MB with 600,000 phones against 140 MB with 60,000.

## Two hundred faults in a row

`random-faults`, three seeds at b16e994, each on one machine of 8 cores:

| Seed | Verdict | Why |
|---|---|---|
| 1 | fail | One TLS phone did not ring. |
| 2 | void | The lab was 500 ms late. 33 phones did not ring after two crashes 3 s apart. A call whose caller never sent an ACK outlived 53 takeovers and was billed for 635 s. |
| 3 | fail | The store never came back after fault 109. |

In the third, a member with a wiped disk was still a learner when two more were lost, which rightly cost the majority. Both came back with their disks, and waited for ever: they asked whether anyone knew
a leader, and the learner, which never campaigns, went on naming one that had stepped down. My first test of that passed without the fix, because it killed the leader, and a learner did forget a leader that it could not hear. The leader has to survive.

The same seeds after those fixes, twice. None passed. No run had a second owner, a stale action, or a missing or double record.

| Commit | Seed | Failed on |
|---|---|---|
| 851767c | 1 | A node crashed: etcd's status handler read a database that a snapshot was replacing. One needless re-INVITE. |
| 851767c | 2 | 11 phones did not ring; one needless re-INVITE. |
| 851767c | 3 | 4 phones did not ring. |
| caa1157 | 1 | 2 phones did not ring; one needless re-INVITE. |
| caa1157 | 2 | 215 phones did not ring; one wrong refusal. |
| caa1157 | 3 | 42 calls lost in 7.7 s of silence; 4 missing and 3 needless re-INVITEs; 1 phone did not ring. |

The crash is fixed by answering that poll ourselves; it has no test of its own. The phones shown as not ringing were all on TCP or TLS. The one that was traced reconnected by itself 10 s after the fault, so the heir's reset had not reached it; why is not known.

In the last run, six faults struck members within 10 s. A restarted member took over 4 s to vote again, so the store was without a majority for most of 9 s. The promise assumes a majority, but a
quicker return would have kept one.

One needless re-INVITE, in `majority-loss`, was traced. The phone's second flow was on the lost server, so the re-INVITE was right; the judge seems to have dated the fence too late, having watched it through the partition.
