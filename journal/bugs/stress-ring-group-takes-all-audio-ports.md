# Callers to one tenant's ring group take all of a server's audio ports, and another tenant's emergency call gets 503

**Fixed.**

**Who found it.** A model that tested large calls and had written none of it.

**How it showed:** Each ringing device takes a port, so the server has none left before the tenant's `max_calls`. Both calls get 503 at once, and are recorded as `unreachable`. The carrier of 911 gets no INVITE. Two other servers are idle, and `status` names no trouble. On busy cores the ports can run out with far fewer in use, or the call loop is taken for hung and the server's process ends.

**Cause:** Orders.allocate (internal/server/holder/orders.go) gives ports to whoever asks first, from this server's addresses alone, and Audio.Allocated (internal/call/leg/audio.go) gives the leg up at the first refusal. An address has 11,384 ports, and the engine `sockets` runs out earlier if 7/8 of the limit on open files is less. A slow loop probably also wastes ports, since Audio.settle asks again each second.

**Fix.** Each allocation names the share of the server's ports that it must leave free: none for an emergency call or an answered end, 2% for a caller and its first callee, 15% for the next seven, and 30% for the rest. The share counts both the address's ports and the limit on open files. The loop that was taken for hung on busy cores was [fixed later](../scripts-after-the-speed-work.md#a-large-call-kept-the-loop).

**Test.** `TestGroupLeavesTheLastAnchorsToOtherCalls`, and [the script](../../test/repro/stress-ring-group-takes-all-audio-ports).

**Cost.** Large groups ring fewer devices once 70% of the ports are taken. Below level 3, only a server's own calls leave its reserve alone.
