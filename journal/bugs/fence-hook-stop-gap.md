# A stop did not wait for the heir's hook

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-hook-stop-gap`.

**How it showed.** With a hook that takes 1 s, SIGTERM cut the audio for over half a second.

**Cause.** The process exited 500 ms after the store showed its addresses given away.

**Fix.** An address that is handed to a server in `hook` mode names its `Giver` in the store, and the heir unsets that once its `hold` has succeeded. A drain, by signal or by command, is over only when no address names the server.

**Test.** `TestADrainByWayOfAHookLastsUntilTheHeirHasDrawnTheAddress`. The script's gap was 38 ms.

**Cost.** A stop takes as much longer as the heir's hook, within its 30 s.
