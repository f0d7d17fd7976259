# A recording did not list the silence of a party that was cut off and never returned

**Fixed.**

**How it showed.** Only a party's next packet told lost speech from suppressed silence. If none came, the time counted as silence: after comfort noise in an ordinary call, and always in the other parties' recordings of a room.

**Options.** Listing every final silence would mark a loss in most calls of a phone that suppresses silence, and again at each hold or pause. Marking a room's loss as soon as a party is overdue cannot be undone when it turns out to have been muted.

**Fix.** A final silence is listed unless something explains it.

- In the audio, `packet.Presence` misses an end 1 s after speech that no comfort noise or RTCP has followed. It also misses one that gave signs in its silence and has given none for 10 s, or for twice its longest pause.
- A mixer tells its listeners of a missed party as a lack that is still open. A recording lists that only if it stops meanwhile, or if the party leaves.
- The call gives its draft the last sign of each party whose bill it closes. So a party that sent comfort noise once and then vanished is listed by the same evidence that ends its bill.

**What cannot be known.** A party that sends one packet of comfort noise and never any RTCP sends the same whether or not its audio is cut afterwards. If it still answers SIP, or is in another call of the same room, its silence counts as silence. Between two parties it is [now listed as `doubt`](centre-recording-hides-gap-after-comfort-noise.md).

**Cost.** In a room, a phone that stops sending without comfort noise or RTCP has up to 2 minutes of its last silence listed in the others' recordings.

**Test.** `TestARecordingListsTheLastSilenceOfAPartyThatWasCutOff` and `TestARoomsRecordingListsAPartyThatNeverReturns` failed without the fix. `TestAnEndIsMissedOnlyIfSomethingWasDueFromIt`, `TestAFinalSilenceIsListedUnlessItsSenderGoesOnReporting` and `TestAMissedPartysLackIsOpenUntilItSpeaksOrHasGone` cover the parts.
