# A site's drain leaves connections dead

**Open.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/sites-drain-leaves-connections-dead`.

**How it showed.** The phones get no reset, and calls to them get 480.

**Cause.** `handAddress` asks only whether the address is fixed, but that is not all of it.

**Tried.** Leaving out `Connections.Leave` for an heir that cannot draw the address changed nothing in the script, and was taken back. The transport probably releases every floating address in silence.

**Test.** Only the script.

**Cost.** None.
