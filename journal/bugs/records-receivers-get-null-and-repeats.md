# Receivers got `null` for a list, and resent records three times

**Found by** a model that read the changed tests, and one that tested the receivers.

**How it showed.** A refused call had `"legs": null` at the webhook and in PostgreSQL, where the API gives `[]`. `refused resend` delivered each record once for each member.

**Cause.** Only the API filled in empty lists. Every member acted on the mark that asks for a resending.

**Fix.** All three use one function. A member claims a record in the store before it resends it, and another may do so 30 s later.

**Test.** `TestARecordIsResentByOneMemberWithItsLists`.

**Cost.** One more write for each record that is resent.
