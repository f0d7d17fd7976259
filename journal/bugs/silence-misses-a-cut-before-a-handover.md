# `silent_ms` left out a cut that ended with a handover

**Fixed.**

**Found by** the audit, and by a model that read the code.

**How it showed.** A server was cut off from its few phones, and drained for that. The ends had 1.9 s of silence, and the record had none. A lost server's address went to an heir that could not hear the ends, and the record had only the takeover's 160 ms.

**Cause.** A server told calls of a cut only once it heard its ends again, and only for the addresses that it still held.

**Fix.** It tells them as it hands an address on. A call that is handed over in that second hears of it from its new owner; without that my first version changed nothing for the drain. The silence begins at the end's last packet, if its anchor reported that, and otherwise at the server's last round trip, which can be up to 1 s early.

**Tests.** `TestSilenceCountsTheCutBeforeADrain` and `TestSilenceCountsTheTimeAtAnHeirThatCannotHearTheEnds`.
