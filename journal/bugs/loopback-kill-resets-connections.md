# With loopback addresses, a kill often reset a phone's connection

**Fixed.**

**Found by** a model that tested browsers and had written none of the code.

**How it showed.** Three of five kills reset a browser's WebSocket, and the heir logged `reset_socket`.

**Cause.** The servers share a kernel there, and a killed process keeps its sockets until its memory has been freed. The heir made its one attempt before that.

**Fix.** The heir tries again every 5 ms while the ports are taken, 50 times for all of an address's connections together.

**Test.** `TestAConnectionIsAdoptedFromAProcessThatIsStillDyingOnTheSameMachine`. On real processes, four of six kills reset a TCP phone without the fix, and none of six with it.

**Cost.** On loopback, the heir of a frozen server gives its connections up a quarter of a second later.
