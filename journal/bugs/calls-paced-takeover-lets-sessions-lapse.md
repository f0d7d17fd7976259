# Session refreshes waited behind a carrier's paced re-INVITEs

**Found by** a model that tested the calls and had written none of it.

**How it showed.** With `reinvites_per_s: 1`, 36 to 69 of 100 calls had no refresh within their interval after a crash.

**Cause.** A refresh only marked the re-INVITE as wanted, and that waited for the carrier's turn, which could be minutes away.

**Fix.** A due refresh gives up its turn and goes at once (`Schedule.Hurry`). It still keeps to a `Retry-After`. A refused one takes a turn again, but only until the timer next fires.

**Test.** `TestARefreshDoesNotWaitForItsCarriersTurn`. The script is `test/repro/calls-paced-takeover-lets-sessions-lapse`.

**Cost.** Refreshes come on top of `reinvites_per_s` during a takeover, as they do at other times. The schedule has a new stored field, whose absence is safe.
