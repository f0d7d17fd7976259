# A message lacked its beginning when the store was slow

`small-menus` failed 1 of 7 runs: a message whose call no fault had touched lacked 320 ms, where 300 are allowed. That run's logs were
not kept. The first guesses were a lapsed lease, and a call that the fault touched in a way that the judge does not count.

## Cause

The tap was ordered only after the anchor had reported the beep's end and the call had saved that. A caller speaks from the beep on,
so whatever it said while that save waited reached the anchor and was thrown away. An election or a slow disk holds up the saves of
every server's calls, and nothing bounded the loss. It fits the failed run, but that is an inference.

## Options

- Ordering the tap before the save would still wait for a report, and for an owner that a lapsed lease has suspended. It was not built.
- The tap now goes to the anchor with the prompt that comes before a Record, and the anchor records nothing while a prompt plays.
  The tap's time then runs through the beep, so a file begins with its first chunk.

## Measured

The scenario was `small-menus` with `lease_ms: 160`, 250 calls of which 95% go to mailboxes, a median length of 10 s (sigma 0.3) and
`run_s: 9`. The builds ran alternately.

| Fault at 5 s | `lost_messages` before | After |
|---|---|---|
| `slow_disk` of the leader and a follower, `sync_ms: 500` for 3 s | 8 and 6; one message lacked 1.56 s | 0 and 0 |
| `machine_loss` of the leader | 0 | 0 |

The loss of the leader did not show it, and neither did two runs of `small-menus` itself: the save has to wait for over 300 ms.
The judge is unchanged.
