# A confirmed message lacked the speech that a stalled link delivered all at once

**Fixed.**

**Who found it.** A model that tested the fix of [a stalled link's lost speech](voicemail-stalled-link-loses-speech.md), and had written none of it.

**How it showed.** A link held a caller's packets for 4 s and then delivered them back to back. The message lacked 3.8 s, and the caller heard that it was saved.

**Cause.** The sockets engine took more than 16 waiting packets for a flood, and kept only the newest. The recording never saw the others.

**Fix.** The engine hands those over too, marked as a surplus. They are still not relayed, but a message and the keypad take them, as they take stale ones.
A burst that overflows the kernel's buffer of the socket still looks like a loss in the network. One of 10 s lost nothing.

**Cost.** A flooded port costs one more system call for each 16 packets, and a look for the anchor of each packet.

**Test.** `TestABurstIsHandedOverWholeAndItsNewestAreNoSurplus` and `test/repro/voicemail-burst-after-stall-loses-speech`.
