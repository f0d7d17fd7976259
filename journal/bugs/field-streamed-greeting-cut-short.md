# A streamed greeting was cut to its first piece

**Fixed.**

**How it showed.** A WAV file of 3 s whose header was written after its first 0.2 s was taken as 0.2 s, without a word.

**Cause.** The reader trusted the header's length unless that was 0 or too large.

**Fix.** The audio goes on past its declared length until another section or a tag begins. That one rule replaces the case for a length of 0, which had read a closing section as noise.
Several files in a row, each with its header, were cut in the same way. They are now refused with the cause, since their formats may differ.

**Cost.** Bytes after the audio that are no section, no known tag and not all zero are played as audio.

**Test.** `TestAudioIsReadToItsEndWhateverLengthItsHeaderGives` and `TestFilesInARowAreRefused`. [The script](../../test/repro/field-streamed-greeting-cut-short) has the steps.
