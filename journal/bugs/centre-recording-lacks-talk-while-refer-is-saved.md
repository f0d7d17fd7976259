# A recording lacks what is said while a transfer is being saved

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it. Two seeds of the simulation had shown it too.

**How it showed.** In [the script](../../test/repro/centre-recording-lacks-talk-while-refer-is-saved), the phone heard 7 s that the file lacked, and no gap was listed.

**Cause.** The hold was dated by its step, and not by the end of its save. That explained only 2.7 s. In the rest the transferor, who had not held, overheard the party that waited with a ringing tone.

**Fix.** A hold begins when its step has been saved. A pause keeps its earlier time. The transferor hears the ringing tone too. Recording the wait would have stored what a party says while it believes that nobody listens, [which was a bug before](centre-wait-in-transfer-is-recorded.md).

**Test.** `TestARecordingKeepsWhatIsSaidWhileATransferIsBeingSaved`, and the two seeds in `TestRecordedSeedsThatOnceFailed`.

**Cost.** One more save if the first took over 500 ms. A transferor without G.711 is played no tone, and still hears the wait, which is listed as a hold.
