# A server without a BGP session was given addresses

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-bgp-no-session`.

**How it showed.** A server whose session the router had shut got its address back after 20 s, or inherited one, and the calls on it stayed silent.

**Cause.** The sessions were looked at only before an incarnation began.

**Fix.** It falls to the rule in [bug-fence-unannounced-address.md](fence-unannounced-address.md). Having no session is a fault of every held address, and makes the server unfit even while it holds none.

**Test.** `TestAServerWithoutABGPSessionServesNoAddress` and `TestAServerThatKnowsThatItCannotDrawIsGivenNoAddress`. The script's worst silence was 1,168 ms, and 186 ms with `--heir`.

**Cost.** A server that loses its last session for over 1 s loses its addresses for 20 s, unless all have lost theirs.
