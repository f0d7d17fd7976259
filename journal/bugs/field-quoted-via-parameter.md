# A quoted Via parameter made a message unreadable

**Found by** a model that tested inputs known from other phone servers and had written none of the code.

**How it showed.** A carrier whose proxy adds `oc-algo="loss,rate"` could place no call.

**Cause.** sipgo splits a Via at any comma, even in quotes.

**Fix.** The parameters of a Via that has quotes are read by `quotedParams`, and are repeated as they came.

**Test.** `TestQuotedViaParametersAreRepeatedAsTheyCame`. The script is `test/repro/field-quoted-via-parameter`.

**Cost.** One more scan of each Via for a quote.
