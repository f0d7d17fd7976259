# When a 200 shows that a silent party is still there

## The problem

Three scripts and one lead had one cause. A 200 to a probe counted unless a later test caught the stack out, and every way in which that test was skipped or misread gave a long bill with no doubt.

| Case | What went wrong | Before | After |
|---|---|---|---|
| `bills-drain-proves-info-echoes` | The call stored the time of an echo, and not its method. The heir took a 481 to OPTIONS for proof of 200s to INFO. | 24 s for 10 s, no doubt | 2 s, with a doubt of 23 s |
| `bills-hang-up-in-takeover-trusts-echoes` | The test was skipped if the echo lay near a time that was only presumed. The echo then ended the doubt. | 25 s for 10 s, no doubt | 9.7 s |
| `bills-info-pulses-never-resume` | Between pulses every probe was OPTIONS, which this end refuses. | no pulses | 15 in 10 s |
| A border controller accepts any BYE | The 200 to our BYE was proof, and so was any 200 to an INFO other than a pulse. No fault was needed. | until our BYE, no doubt | until its last sign |

## The rule

An echo counts once the end has refused an unknown dialog by the same method. The call stores a time and a verdict for each of OPTIONS, INFO and BYE (`internal/call/liveness/stack.go`). An untested echo counts for nothing, so a test that is skipped or lost can only shorten a bill and widen its doubt.

## Choices

| Question | Options | Choice |
|---|---|---|
| When to test | Only when the dialog is over, which sends nothing new in most calls; or at the first echo | At the first echo of an end without audio. An end that is unplugged cannot be tested later, and would lose all its pulses. The late test stays, since a proxy may begin to answer only when its end has gone. |
| Which unknown dialog | A wrong tag, as before; or a wrong Call-ID too | Both. A stack that matches by Call-ID would pass for lenient, and our own transport stops a connection's keep-alives at a 481 with the call's Call-ID. |
| Whose BYE is tested | Every end's whose bill rests on it; or only that of an end that holds, has stopped its audio, or has shown itself lenient | The latter, by reasoning. A load generator sends no audio and answers no stray BYE, and each of its calls would wait 2 s and be billed nothing. |
| What a refusal is | Any status but 200; or 481 | 481. A proxy gives the others for its own reasons. |

## What failed first

- A live party behind a controller that accepts all three methods was billed 33 s for 50.6 s, up to its last re-INVITE, though the old code had been right by luck. It now gets one re-INVITE just before our BYE. That is not repeated and waits for no turn of a paced carrier, so without it the bill is short, within its doubt.
- A worthless echo still marked a talking end as one that pauses, and 21 of my stories had a needless doubt of 7 to 16 s. That mark is now provisional, and a re-INVITE decides at once.
- The added messages shifted silent seed 117 into a known kind: a pulse was lost, and the power was cut 0.1 s after its repeat, before a save that nothing waited for. A missed pulse is now saved at once. No other pinned seed failed.
- Silent seed 8120001060 never ended. A BYE that came during a test left that test's deadline in the past, and the call stepped without a rest. The old code had the same flaw, with fewer tests to meet it.

In the first 200 silent seeds, with the rule alone, bills over a second short went from 102 to 97 of 1,239, and those with a doubt from 174 to 161.

The second script no longer reaches its crash, since INFO pulses now find the party gone after 0.7 s. `TestAVanishedEndIsNotBilledForWhatItsControllerAccepts` keeps that case, with a controller that accepts INFO too.

## What no probe can tell

A controller that keeps a dialog of its own, and answers for a party that has gone, refuses unknown dialogs like any stack. To the cluster that controller is the party, and its carrier charges for the same time.
