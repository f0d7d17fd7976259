# After a fax, our offer put the audio in the second m= line

**Fixed.**

**Who found it.** A model that tried other systems' public reports.

**How it showed.** After `m=audio 0` and `m=image`, the offer had a closed audio line and then an open one. A device that reads only the first goes mute.

**Cause.** `Reoffer` kept the stream's position.

**Fix.** The audio goes back to its own line, and the image line is closed.

**Test.** `TestAudioGoesBackToItsOwnLineAfterAFax`.
