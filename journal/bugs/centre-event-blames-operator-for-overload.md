# A call that got 503 from a slow store ends with the cause `operator` in the stream, and `overloaded` in its record

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The event says that the call was hung up through the API.

**Cause:** internal/server/owner/admitting.go discard ends the call by HangUp, and then corrects only the record.

**Fix.** The call is ended by the event `Refused`, so its events and its record have one cause.

**Test.** `TestCallThatIsRefusedForASlowStoreHasOneCause`, and [the script](../../test/repro/centre-event-blames-operator-for-overload).

**Cost.** None.
