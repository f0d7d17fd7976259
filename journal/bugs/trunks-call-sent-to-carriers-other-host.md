# A call on a TCP trunk was sent to a host of the carrier that did not have it

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** A host answered OPTIONS with 503 for maintenance. The next re-INVITE or BYE that needed a new connection went to the carrier's other host, whose 481 ended the call.

**Cause.** The way for a dialog was chosen among the hosts that take new calls.

**Fix.** A leg stores the host with which its dialog began, and keeps to it. A trunk whose hosts all seem down still lends its address to the calls that are up.

**Test.** `TestACallStaysWithItsHostWhenThatTakesNoNewCalls`. The script is `test/repro/trunks-call-sent-to-carriers-other-host`.

**Cost.** A few more stored bytes for a carrier's leg on TCP or TLS.
