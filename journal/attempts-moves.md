# Attempts at faults in the moves of addresses

| Fault | What was run | Result |
|---|---|---|
| A drain or a return home in a cloud's outage strands an address. | Its script, with hooks that fail and that hang | [Fixed](bugs/fence-drain-in-cloud-outage-strands-address.md). Not tried without `CAP_NET_RAW` or with a `move_time` under 200 ms, where the hand-over goes first. |
| With `sockets`, a drain's gap includes a write. | Its script | [Fixed](bugs/fence-hook-drain-gap-with-sockets.md) |
| A drain gap of 1,458 ms | `very-slow-moves --seed 730113` | [The lab's fault](bugs/lab-blames-a-drain-for-other-silence.md). The gap was then 47 ms. |
| An address on its way is given up for a silent carrier. | The same | [Fixed](bugs/slow-move-restarted-for-a-silent-carrier.md) |
| A bill is 1,015 ms short, with no doubt. | Seen once in the same | A lead. The target of a blind transfer answered at an address on its way, so the server never heard it. Its leg has a doubt, but the record, which ends when the transferor left, has none. |
| Supervisors in browsers have gaps in a drain. | Four servers in two sites, with 35 calls | [The lab counted their handshakes](bugs/lab-blames-a-drain-for-other-silence.md). The run still fails: one handshake took 720 ms, which is 311 ms over its allowance, and a room's caller waited 204 ms for its first audio. No address moved during either. No audio that had begun paused for over 91 ms. |
| A kill resets connections on loopback. | Twelve kills | [Fixed](bugs/loopback-kill-resets-connections.md) |
| Missing re-INVITEs with slow moves | Nine servers and 250 calls on three cores, which was void | [Open](bugs/heir-paces-reinvites-too-slowly.md). By reading, shares by addresses would slow the servers that inherit calls but no address, whose calls are silent until then with `fixed`. |
