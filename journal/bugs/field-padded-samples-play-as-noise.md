# Padded samples played as noise

**Fixed.** Found by a model that tested files from the field and had written none of it. `test/repro/field-padded-samples-play-as-noise` shows it.

**How it showed.** A WAV with 24 bits in four bytes was stored as noise.

**Cause.** The size of a frame was ignored.

**Fix.** It is refused with the cause, since its header does not say which end is padding.

**Test.** `TestPaddedSamplesAreRefused`

**Cost.** None that is known.
