# A silent end that hung up seconds after a slow move was billed only until the move

**Found by** a model that tested the records and had written none of the code.

**How it showed.** A hook took 0.7 s in a drain. Holding phones answered the heir's OPTIONS, hung up 2 to 5 s later, and were billed 1.2 to 4.2 s short.

**Cause.** Each message counted as late for 4.5 s after the move, whatever its end had shown since.

**Fix.** A late message says how long ago its cause was over. A request is dated by its arrival if its end has since given proof, or has answered on the same connection, where nothing overtakes.
Over UDP [the BYE's next copy](short-bills-in-drain-seeds.md) dates it otherwise, also where the bill would rest on a 200 to OPTIONS, which a test of the stack may discredit. An answer to OPTIONS and the end's audio now bring it back in touch in either order; before, the audio had to come first.

**Test.** A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere`, and `TestAnswerToOptionsAndAudioBringAnEndBackInTouchInEitherOrder`. The script is `test/repro/history-slow-hook-bills-silent-bye-short`.

**Cost.** A message between servers has one more optional field.
