# A lab whose verdict can be trusted

## Problem

`sites-quarter` failed on quiet machines, and the runs could not say whose fault that was.

- The line between the sites ran inside the lab's own process. While that wrote out a directory of 62,500 phones, its collector stopped the line for 858 ms, and whole sites were fenced. The judge ignores fences from before the start, so such a run began lopsided and nobody was told.
- Nothing reported how late the line was, or what the virtual machine's host had withheld.
- Nodes and endpoints shared all cores, so a run with starved servers also had starved phones.
- Every traced gap of over 200 ms in a drain was a call's first audio, which no figure showed.
- `sites-full` did not start. Its directory was 93% stored after two minutes.

## What was built

| Change | Why this way |
|---|---|
| The lines have a process of their own, with no collector. Frames go round a free list. | A thread of the lab's process, however high its priority, stops for that process's collector. We kept niceness -15 and did not go to real time, where a burst of frames could hold up a warden. |
| The report gives the lines' lateness, the host's, and how busy the cores were. | The kernel counts a stolen stretch when it ends, so reading each core's count every 100 ms shows a long stall whole. None of these excuses a failure. Lines that are 500 ms late void a run. |
| The warm-up waits until each server is steady, holds its addresses and has the directory. | It adds up to 10 s. We do not wait for short leases, since one stall is remembered for minutes. The report gives the longest instead. The demo does not wait. |
| `--node-cores` | A node inherits its cores from the thread that starts it, so it never runs elsewhere. |
| `first_audio_ms` | It is a second reading of the same gaps. They still count as silence, and in a drain. |

## The directory of `sites-full`

It has 674,642 things: 60 MB of YAML, and 62 MB in 1,253 chunks. On a busy machine, reading the YAML took 15 s, of which 10 were three searches for text that YAML misreads. Working out the change took 9 s.
Then 157 writes followed one another across the sites, and each server made 157 reads that each asked the leader first.

Now the searches run on all cores beside the parser. Four requests are under way at once, and a server reads from its nearest member. The three changes were not timed apart.
These runs alternated on a quiet machine with 32 cores, and each started all 41 nodes with no fence:

| Requests at once | `stayline apply`, s | Until the first chunk is stored | Storing | Until all 36 servers use it |
|---|---|---|---|---|
| **4** | 29, 24, 25 | 20, 18, 20 | About 7, 4, 3 | About 2 |
| 12 | 37, 24, 23 | 30, 20, 19 | About 3, 1, 2 | 2 to 4 |

The host withheld 68 s in the run of 37. Twelve gain little, and would put 9 MB ahead of a fence.

That missed the target of 15 s. Three quarters of the time was one core's work before anything is stored.
Chunks shrink to 29% under zstd, which would shorten the storing, but needs a new stored form.

### One core's work

The steps were timed in one process on three cores of a busy machine, with each build in turn, three times. Each row has the changes above it. All gave the same chunks and the same difference, byte for byte.

| Change | Reading the YAML, s | Its CPU, s | Working out the change, s |
|---|---|---|---|
| Before | 8.3, 7.4, 7.0 | 15.5, 14.1, 13.2 | 7.4, 6.7, 7.9 |
| A line meets a pattern only if a test of its bytes says that it could match | **5.1, 4.3, 5.9** | 5.9, 4.9, 6.7 | 7.8, 7.3, 9.1 |
| The list of tenants is cut between items, and parsed on all cores | **1.9, 1.9, 2.3** | 5.4, 5.3, 6.3 | 7.9, 8.8, 8.8 |
| Maps and the merged chunk have their size from the start; a new number's owner is not looked up for a warning | 1.9, 2.3, 2.3 | 5.2, 6.4, 6.4 | **5.7, 7.4, 6.4** |
| A phone's extension is looked for among the features, and not five times among all writes | 2.1, 2.2, 2.0 | 5.9, 6.1, 5.6 | **5.2, 5.5, 6.2** |

JSON was a wrong suspect: it takes 0.2 to 0.6 s to write and 0.6 to 1.1 s to read, and was left alone. The searches, which had been spread over the cores, were more than half of the reader's CPU.
The cut needs no parser of its own. A piece that is cut wrongly is refused by the library, and any refusal has the file read whole, so messages and lines are the same. A file with one large tenant gains nothing from it.

With three nodes and the command on the same three cores and no distance, `stayline apply` took 12.6 s, and 13.3 s under the profiler. The first chunk was stored after 11.5 and 9.8 s.
It was also applied six times under 120 calls, with 70 ms between two sites, and with nine nodes, the lab and the command all on three cores. That took 37 to 43 s, with no false takeover, no lost call and no gap over 128 ms. Set-up's p99 was 0.6 to 1.5 s, against 0.45 s in one run without it.
**It has not been timed across the sites on a full machine since.** With 32 cores we expect about 8 s before the first chunk, so 13 to 17 s in all, and the target is in doubt.

What is left on the server is flat: 2.6 s to check, hash and note each thing, of which a third is cache misses in two maps of a million keys, 0.8 s to sort and cut the chunks, and 0.8 s for the difference.
It stays on one core, so it takes no more from calls and leases than before. Splitting it by tenant would need the order of problems, and the numbers and domains that tenants share, to be merged afterwards.
