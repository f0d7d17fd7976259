# A server announced its old hardware address

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-mac-changed`.

**How it showed.** After its interface's MAC address had changed, an heir pointed the phones at the old one every second.

**Cause.** The ARP announcer and the audio ring read the address once for each incarnation.

**Fix.** Both follow the interface, and a change is announced at once.

**Test.** `TestTheInterfaceIsFollowed`. The script's worst silence was 183 ms, and a change on a server with calls gave 45 ms.

**Cost.** The ring's sender compares one pointer for each batch of packets.
