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

**The target of 15 s is missed.** Three quarters of the time is now one core's work before anything is stored: parsing YAML, JSON both ways, and the checks of the change.
Those would have to be split by tenant. Chunks shrink to 29% under zstd, which would shorten the storing, but needs a new stored form and cannot reach the target by itself. It was not tried under load.
