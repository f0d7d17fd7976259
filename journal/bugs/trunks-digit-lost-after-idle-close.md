# The first digit for a carrier that had closed its idle connection was lost

**Found by** a model that tested calls and connections, and had written none of the code.

**How it showed.** A carrier on TCP called a phone, and closed its connection once that was idle. The phone's first digit by INFO got 500 and never arrived. The second arrived on a new connection. Nothing had failed.

**Cause.** [An earlier fix](digit-repeated-on-next-connection.md) repeats a digit only on the connection that it was given to. The transport's notice of a failed flow did not say whether the message had been written, so every such digit was in doubt.

**Fix.** The notice carries an INFO that no connection took. If that was the digit's only copy and the leg has another way, the digit is sent afresh. A phone that must first reconnect still has its digit refused.

**Test.** `TestDigitThatFoundNoConnectionGoesByTheNext`, and `test/repro/trunks-digit-lost-after-idle-close`.

**Cost.** One more write for such a digit. The message between servers has a new field, which older releases ignore.
