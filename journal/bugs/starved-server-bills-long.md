# A call that ended on a starved server was billed up to 2.4 s too long

**Found by** a full-size run of `busy-programs`, seed 138556.

**How it showed.** Other programs took a server's core from 5.0 s on, and it was replaced at 8.2 s. Three calls whose ends hung up between 5.8 and 6.4 s were billed 1.0 to 1.6 s too long.
A cut-down run in which half the calls hang up in those seconds had 19 and 20 wrong bills in two of three tries.

**Cause.** The server's loop was a second or more behind. Its heartbeat bore the time at which the loop got round to it, while BYEs that had come before that still waited in the queue.
The heir presumes that no end had hung up by the last heartbeat.

**Fix.** On a loop that is behind, the heartbeat notes the time, and writes it only when all that waited then has been read and stepped (`server/health/heartbeat.go`).

The first idea was to date the loss from the start of the starvation, as the survivors see it. That was not built: a starved server often loses its lease before anybody has named it, and a loop can be behind for other reasons.
A first version always waited two turns. That reordered the simulation's random delays for no gain, so a loop that keeps up writes at once, as before.

**Test.** `TestHeartbeatVouchesForNoTimeWhoseMessagesStillWait`. The cut-down run then passed on seven seeds of seven.

**Cost.** A call that ends unseen on such a server is billed to an earlier time, and so may be billed shorter. Time that a message spends in the kernel before it is read is still not counted.
