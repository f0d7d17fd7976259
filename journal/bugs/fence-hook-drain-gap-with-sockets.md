# With a hook and the engine `sockets`, a drain's gap included a write to the store

**Fixed.**

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** With syncs of 600 ms, a drain left gaps of 706 to 1,103 ms. The engine `ring` left 120 ms.

**Cause.** In a slow move the network follows the heir before the hand-over is written. The heir is to pass that audio back to the holder, but with `sockets` it had neither the address nor a socket.

**Fix.** While it draws an address ahead, that engine reads the address's audio from a packet socket. That needs `CAP_NET_RAW`, without which the hand-over goes first anyway. A takeover opens no such socket.

**Test.** `TestAudioOfAnAddressThatTheMachineLacksIsOverheardUntilItIsHeld` tests the new part. `test/repro/fence-hook-drain-gap-with-sockets` had a gap of 706 ms without the fix and 75 ms with it.

**Cost.** Until the hand-over, that audio passes no firewall, as with `ring`, and its UDP checksum is not checked.
