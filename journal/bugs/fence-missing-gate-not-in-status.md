# `status` does not say why a server without its gate is down

**Open.**

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/fence-missing-gate-not-in-status`.

**How it shows.** A server that is no member of the store, and [waits for its gate](fence-server-rejoins-without-its-gate.md), is listed as `down` with no trouble. Its own log names the cause.

**Cause.** `status` asks each node for its troubles. A fenced server's entry is removed, and with it the only record of where to ask.

**What to try.** Keep each node's endpoint with its addresses. That is a new stored field.
