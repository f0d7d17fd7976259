# A force from an old image did not stand

**Found by** a model that tested the store and the operator's tools and had written none of them.

**How it showed.** A cluster had grown from one member to three, and all were lost. The founder got an image from when it was alone, pointed to `members force`, and was forced.
When the other two returned, it gave its disk up as old, and the phones that had been imported since the force were gone.

**Cause.** A forced history is known only by the seats that it has removed, and this force removed none.

It is open.

**Test.** `test/repro/store-force-from-old-image-undone`.
