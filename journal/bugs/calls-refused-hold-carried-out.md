# An heir carried out a hold that had been refused

**Found by** a model that tested the call features and had written none of it.

**How it showed.** An UPDATE got 491, the owner was killed, and the same UPDATE got 200. Neither end heard the other.

**Cause.** The refusal was not saved, and the request was replayed to the heir.

**Fix.** Every refusal within a dialog is saved before it is sent, by the rule in [the digits' entry](history-digits-twice.md).

**Test.** `TestRefusedOfferIsRefusedByAnHeirToo`. The script is `test/repro/calls-refused-hold-carried-out`.

**Cost.** One write for each refused request.
