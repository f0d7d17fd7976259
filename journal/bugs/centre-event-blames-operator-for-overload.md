# A call that got 503 from a slow store ends with the cause `operator` in the stream, and `overloaded` in its record

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The event says that the call was hung up through the API.

**Cause, as read in the code:** internal/server/owner/admitting.go discard ends the call by HangUp, and then corrects only the record.

**Test.** [The script](../../test/repro/centre-event-blames-operator-for-overload) has the steps, and is expected to fail.
