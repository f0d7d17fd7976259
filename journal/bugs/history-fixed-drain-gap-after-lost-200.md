# One lost 200 in a drain with fixed addresses cut the audio for half a second

**Found by** a model that checked a record of calls against the promises and had written none of the code.

**How it showed.** The phone accepted its new anchor and sent there. Its 200 was lost, and the carrier heard nothing until the re-INVITE was repeated.

**Cause.** The new anchor got its orders only once the 200 had reached the owner.

**Fix.** It is opened before it is offered, and passes audio on but sends none. The peer's anchor takes audio from both meanwhile.

**Test.** `TestOnwardAnchorPassesAudioBeforeItsOfferIsKnownToBeAccepted` and `TestAudioOfThePeersOnwardAnchorIsDelivered`. The script is `test/repro/history-fixed-drain-gap-after-lost-200`.

**Cost.** Two more orders for each end that moves. A holder of the last release drops that audio, as before.
