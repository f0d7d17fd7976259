# Menus ignore every key of a caller that offers telephone-event at four rates, with 8 kHz last

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** nothing happens, and the greeting is repeated. Mailboxes, rooms and queues read keys in the same way.

**Cause.** internal/media/codecs.go, Codecs.Add keeps only the first three numbers, though leg.Playable puts all in the answer.

**Fix.** The three payload types that an anchor keeps are those at the speech's rate, then those at 8 kHz, and then any others. The first is also the one under which converted keys are sent.

**Test.** `TestKeysAreReadAtTheRateOfTheSpeechAndAt8kHzHoweverManyAreListed`. [The script](../../test/repro/field-fourth-keypad-rate-ignored) has the steps.
