# A mixer that stalled did not tell of speech that had been lost just before

**Fixed.**

**Who found it.** A model that read new tests for assumptions about time, and had written none of them.

**How it showed.** `TestARoomsRecordingListsWhatItLacksOfAnotherParty` passed 30 runs on busy cores. With its process stopped at random for 0.1 to 1.2 s, it failed 3 of 30: the recording lacked a party's speech, and listed no gap there.

**Cause.** The frames that a late mixer leaves out counted as time in which anchors could have kept their seats, and in which listeners had been told of a loss.
So a stall of 0.2 s used up the ten frames that tell of one, and a stall of 1 s ended the mix with all that it knew.

**Fix.** Those frames count for neither. The same test then passed 300 runs with such stalls.

**Cost.** A seat that has been given up lasts longer by the length of the stall.

**Test.** `TestAMixerThatStallsStillTellsOfAnEarlierLoss`.
