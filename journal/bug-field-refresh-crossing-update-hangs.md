# A re-INVITE that crosses the other end's UPDATE hangs

**Found by** a model that tested calls and carriers and had written none of the code.

**How it showed.** A carrier changed codec by UPDATE while the phone sent a session refresh. The refresh had no final response after 10 s, and the carrier could not play the phone's audio.

**Cause.** `offers.mustChange` leaves the end that `Leads` alone, and its peer cannot be asked while its own re-INVITE waits. `settleReinvite` sees such a deadlock only if both ends have a re-INVITE waiting.

It is open.

**Test.** The script is `test/repro/field-refresh-crossing-update-hangs`.
