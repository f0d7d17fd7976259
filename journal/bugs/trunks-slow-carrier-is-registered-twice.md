# A slow carrier was left with two registrations

**Found by** a model that tested trunks and had written none of the code.

**How it showed.** A carrier took 10 s for each request. Its trunk moved every 5 s, and after the ninth move the carrier held two Contacts.

**Cause.** The owner gave a probe 4 s, but the servers that gave a second opinion took an answer of any age, so each seemed a better place. The record kept only the last eight Contacts, and so forgot the one that was registered.

**Fix.** A second opinion counts only an answer to one of its last two probes. No Contact is forgotten, and a REGISTER removes up to eight. Each 200 is read for other Contacts of ours, which are then removed. One more REGISTER follows 32 s after a move, since an earlier owner's may have come late.

**Test.** `TestACarrierThatIsTooSlowForItsOwnerIsTooSlowForTheOthers`, `TestNoNumberOfMovesLosesAContact` and `TestAContactThatComesLateIsRemovedAndAnotherClustersIsNot`. The script is `test/repro/trunks-slow-carrier-is-registered-twice`.

**Cost and what is left.** One REGISTER more for each move. A Contact counts as ours only at one of our addresses, so that a copy of the cluster cannot remove the real one's.
