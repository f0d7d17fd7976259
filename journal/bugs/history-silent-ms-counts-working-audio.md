# A record called seconds silent in which the audio flowed

**Found by** a model that checked a recorded load against the promises and had written none of the code.

**How it showed.** A call's server could not write to the store, and was replaced after 3 s. It relayed audio all that time, but `silent_ms` was 3,500.

**Cause.** One time dated a server's loss, both for the ends' messages and for their audio: its last heartbeat. A server that cannot write has no later one, though it keeps its lease.

**Fix.** The silence of a server that asked to be replaced, or was set aside for a bad link, counts from its replacement. The fence says that it asked, for a survivor that has had no report.
The heartbeat still dates the silence if the server was cut off from its ends, or if the survivor has had an outage since. It always dates the doubt about a BYE.

**Test.** `TestServerThatCannotWriteLeavesNoSilenceUntilItIsReplaced`. The script is `test/repro/history-silent-ms-counts-working-audio`.

**Cost.** A server's entry has one more optional field. If the heir is lost too before it has saved the call, the next counts from the heartbeat as before.
