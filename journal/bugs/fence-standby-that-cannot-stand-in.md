# A server that could not stand in was chosen as a standby

**Fixed.**

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed.** With one server on the engine `sockets` and syncs of 2 s, a crash cost 2.7 to 6.3 s of silence. It now costs 0.16 s.

**Cause.** The plan did not know a server's engine.

**Fix.** From level 3, a server publishes that it cannot be a standby, and the plan passes it over.

**Test.** `TestAServerThatCannotStandInIsNoStandby`.

**Cost.** One more field in a server's entry.
