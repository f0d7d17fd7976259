# After a fixed address was lost, every silent call was probed every 0.7 s

**Found by** a model that read the code after the runs with 30,000 calls, and had written none of it.

**How it showed.** A trunk with `max_probed_calls: 0` and 100 silent calls got 140 OPTIONS a second after its server's loss, for as long as the calls lasted.
A carrier that answered late, or ignored OPTIONS, got 49 re-INVITEs a minute for each call, with 99 saves. That load kept survivors from recovering.

**Cause.** An end whose fixed address is gone may send its BYE there, so it had a fast probe of its own. That probe was not a pulse, and so had none of a pulse's limits:
the trunk's places, the four tries, and the stop after two late answers.

**Fix.** The separate probe is gone. Such an end gets ordinary pulses, also in a pause of its speech, if it has a place. Phones share 64 places on each server for that.
An end with a place that accepts no pulse is asked every 10 s. Any other is asked as if no address had been lost.

| One silent carrier's end without a place, each minute after the loss | Before | The test's limit |
|---|---|---|
| Answers at once | 86 saves | 20 saves |
| Answers after 0.6 s, or ignores OPTIONS | 49 re-INVITEs, 99 saves | 6 re-INVITEs, 20 saves |
| Accepts any dialog | 85 re-INVITEs, 128 saves | The same |

The script's carrier got no request in its 10 s, against 1,400.

**Cost.** An end without a place that is silent and sends its BYE to the lost address is billed up to 30 s short, with a doubt, like any silent call past `max_probed_calls`.

**What failed.** Leaving an ignored OPTIONS without its re-INVITE while a carrier's turns are queued. A vanished end then stayed for as long as the queue.

**Test.** `TestLostFixedAddressAddsNoStormOfProbes` in `internal/call`. All four of its cases fail without the fix.
