# A recording that was refused began only when its retry had been stored

**Found by** the soak of sound, with its fault `slow`. The soak was then given an excuse for it, which a second reader found.

**How it showed.** A call began while the members' disks were full, and its server's link was slow when the disks had room again. The recording began later than the retry, which comes within 10 s. The gap was listed.

**Cause.** The anchor began to record only when the retry's write had been answered, though the parties talk on meanwhile. The 10 s also ran from when the refusal came, and not from the try.

| Option | Outcome |
|---|---|
| Refuse no recording for full disks, and let its sound wait on the server | A store that stays full would fill each server's room for sound that waits, at the cost of recordings that have begun. |
| Record from the retry on, and store at once | Members delete chunks that have no draft, so the sound could go after its receipt. |
| Keep the last 30 s of every refused call in memory | 480 KB for each call of a tenant that is over its quota. |
| Keep the sound from the retry on, and store it once the draft is | Chosen. |

**Fix.** A refused recording's track has the time of its next try. The anchor keeps up to a minute of sound from then on, and stores that when the track runs (`media/tape/trial.go`). It needs level 5. The soak's excuse is gone.

**Cost.** A refused call is decoded as a recorded one is.

**Test.** `TestARefusedRecordingHasTheSoundFromItsRetryHoweverLateThatIsStored`. The soak has not shown the difference, and two of its runs failed for other reasons. All ran on two cores.

| Run | Before | With the fix |
|---|---|---|
| `sound-soak 1 85 3 full-two slow` | Passed | Not run |
| The same for 130 s | Not run | Failed. A call began at the end of one time of full disks, and its retry fell into another, 2 s later. It was recorded from the retry after that, with the gap listed. The judge excuses only the first time. It was left as it is. |
| Full disks for 12 s and 256 kbit/s for 22 s, in turn | Passed | Passed |
| The same, with three other clusters on those cores | Not run | Failed. Two recordings had packets twice or out of order. Their first gaps were under 0.2 s, so neither had been refused. That was not traced. |
