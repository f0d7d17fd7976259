# A streamed greeting was refused

**Fixed.** Found by a model that tested files from the field and had written none of it. `test/repro/field-streamed-greeting-refused` shows it.

**How it showed.** A WAV of 2 s was said to last 0 s.

**Cause.** Its lengths were left at 0.

**Fix.** Such a file is read to its end.

**Test.** `TestAStreamWhoseLengthsAreZeroIsReadToItsEnd`

**Cost.** None that is known.
