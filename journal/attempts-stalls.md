# Known faults while the members' disks stall, and what came of each

| Fault | What was run | Result |
|---|---|---|
| A server that restarts in a stall has the healthy one fenced | Its script, before and after | [Fixed](bugs/gray-restart-in-stall-fences-healthy-server.md) |
| An answer in a stall is taken for none | Its script, before and after | [Fixed](bugs/gray-answer-in-stall-taken-for-no-answer.md) |
| A member's ring time runs during slow saves | Loan seed 5697, in `TestSlowSavesTakeNothingFromARingTime` | [Fixed already](bugs/ring-time-runs-during-saves.md) |
| Refused calls keep their audio ports | Its script, before and after | [Fixed](bugs/stress-refused-calls-keep-audio-ports.md) |
| An ended call has two takeovers and one owner | The nodes' logs, and a test of one call | [Fixed](bugs/ended-call-counts-takeovers.md) |
| Three legs that we cleared were billed 1.4 to 2 s off, with no doubt | Their histories had not been kept. Two runs of the history load, with 1,426 calls, syncs of 400 to 2,500 ms, pauses and drains. 270 simulated hang-ups, with saves of 300 to 2,500 ms, holds and stalls of the owner. | Not reproduced, and no cause is known. They were too short, since the checker's rule for long bills was silent. The runs showed [another short bill](bugs/transferor-billed-short-on-slow-disks.md). |
