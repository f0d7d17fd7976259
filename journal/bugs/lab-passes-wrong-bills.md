# The lab never failed a run for a wrong bill

**Found by** a model that read the checks and had written none of them.

**How it showed.** `record_error_ms` was a goal, which decides nothing. Runs passed with bills that were 36 s too long.

**Fix.** The figure `wrong_bills` fails a run (`lab/judge/bills.go`). It holds each call to the manual's rule. Four doctored runs in `TestEveryFigureCanFail` test it.

**What it found**, in `majority-loss` with seed 88389 on four cores:

| What showed | Cause | Fix and test |
|---|---|---|
| Bills 2 to 4 s short, for hang-ups 15 s after the outage | An end that ignores OPTIONS stayed out of touch for as long as it talked, and was probed only 10 s after it fell silent. Its last packet then dated its BYE. | An end that is out of touch is probed as soon as its audio stops. `TestEndThatIgnoresOptionsAndMutesLongAfterAnOutageIsBilledToItsBye`. |
| 48 silent phones that were local to their heir got a re-INVITE | After a long outage only a re-INVITE brought a silent end back. | For such a phone a 200 to OPTIONS does, 4.5 s after the outage, when a copy of any BYE would have come. `TestSilentPhoneGetsNoReinviteFromItsOwnServerAfterALongOutage`. |
| Bills up to 19 s short | The end hung up in the outage of 15 s, in which its anchor's machine was off. | None is possible: no running server had any packet of that end. |

An earlier run of that seed lost a call as `expired`. That did not recur in three runs, so this is reckoned and not traced: the lab's ends ask for a session of 90 s, which we refresh after 45 s and they give up after 60 s.
The outage and its recovery last 18 s, so an end whose refresh falls due as it begins hangs up before any server may send.

**Cost.** A silent local phone counts as missing for 4.5 s after a long outage, and nobody is rung for it meanwhile. One that also ignores OPTIONS still gets a re-INVITE, since nothing else can tell whether it is there.

## Later runs

| What showed | Cause | Fix and test |
|---|---|---|
| `cascade`, seed 4532: the run's last call was billed 5.5 s short | The lab's own fault. It stopped 21 ms after a silent carrier had got BYE, before the 200 had left. The cluster rightly billed to that end's last answer. | The endpoints stay for 2 s after their last call. It has no test of its own. |
| `blocked-ports`, seed 13891: one local phone got a re-INVITE | The owner's link to the phone's server was blocked, so it found the phone unresponsive, and saved that. | An heir blames the lost owner if that was in the last 5 s, so that a 200 to OPTIONS is enough. `TestLocalPhoneThatItsLostOwnerFoundUnresponsiveNeedsNoReinvite`. |
