# The drain of a site with a subnet of its own drops its phones' TCP and TLS connections without a word, so they do not go to the other site

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested sites and had written none of it.

**How it showed:** neither phone has had a FIN or a reset, and neither rings. Nothing can tell them later, so they are unreachable until their own keep-alive or refresh times out. In the control both connections end with the drain, and both phones ring.

**Cause, as read in the code:** Mover.handAddress and cutByMove ask only for Address.Fixed, so the connections are left in silence for an heir that cannot draw the address (internal/server/holder/moving.go), and that heir never opens it (incarnation.Hold in internal/node/addresses.go).

**Test.** [The script](../../test/repro/sites-drain-leaves-connections-dead) has the steps, and is expected to fail.
