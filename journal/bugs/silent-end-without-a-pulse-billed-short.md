# A silent end that hung up in a fault was billed up to 30 s short

**Fixed** for every end that gets pulses.

**Found by** a model that read the simulation's judge, which had been given the allowance `passesForUnseen` for it.

**How it showed.** A carrier, a phone on UDP or a phone that ignores OPTIONS held a call, and hung up in a fault that lost every copy of its BYE. It was billed until its last probe, with a doubt.

**Cause.** Only phones on a connection or a fixed address were probed every 0.7 s. Without that, [nothing tells](vanished-end-on-a-connection-billed-to-a-fault.md#why-no-rule-can-close-it) such an end from one that vanished before the fault.

**Fix.** Every silent end gets pulses, and the allowance is gone. Each earlier objection has an answer:

| Objection | Answer |
|---|---|
| Some ends ignore or refuse OPTIONS. | They get an empty INFO. After two failures of each kind an end is left alone. |
| A carrier may have thousands of silent calls. | A server pulses at most 8 dialogs of a trunk, and none if that has `reinvites_per_s`. |
| On UDP a 481 overtakes a BYE whose first copies were lost. | Only one age of the BYE fits between the last 200 and the 481, so that dates it. |
| On UDP each lost pulse would cost a re-INVITE. | A pulse is sent twice first. |
| An heir lacks the unsaved answers. | It keeps `Pulsed` until its own pulses fail, and goes on with them even for a phone that it otherwise leaves alone. My first version did not, and billed such a phone 9 s short. |

In the first 200 silent seeds, bills over a second short fell from 208 to 102 of 1,239, and those with a doubt from 280 to 173. None was too long, before or after.

**Cost.** Each of these ends gets 1.4 requests a second while it is silent. I did not measure the processor time again; it was once 0.1 to 0.2 of a core for 1,000 held calls.

**What is left.** A carrier's dialog without a place, and an end that takes neither request, are still billed to their last sign, with a doubt. The seeds draw neither kind.

**Tests.** `TestAnySilentEndThatHangsUpInALongOutageIsBilledUntilThat`, `TestServersCanTellWhenASilentEndWentWithoutABye`, `TestPulsesDateAByeWhoseFirstCopiesAreLost` and `TestOnlyAFewOfATrunksDialogsGetPulses`.
