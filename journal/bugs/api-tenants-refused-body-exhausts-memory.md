# A tenant's refused requests exhausted a node's memory

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** Four PATCHes of a queue, each with ten million agents in under 32 MiB, took a node past 3 GB.

**Cause.** A body was limited only in bytes. A value of three bytes takes about a hundred to decode, and a patch is decoded several times.

**Fix.** The values of a body are counted before it is decoded, and more than 100,000 are refused. One token may have 64 MiB of large bodies at a node at once. Three more things that had no limit got one: what a tenant's token may provision, a search, and the numbers in an order.

**Test.** `TestAHugeRequestIsRefusedBeforeItIsDecodedOrMerged`, `TestATokenHasFewLargeBodiesAtOnce` and `TestATenantsTokenAddsNothingPastItsShare`. `TestAllThatATenantCanWriteHasALimit` walks the API's description, and found the numbers in orders.

**Cost.** Large uploads side by side may get 429. A PATCH of a tenant with tens of thousands of phones must become a PUT.

**On the way.** Letting large bodies wait was rejected. On HTTP/2 the unread ones would use up the connection's window, and stall the one whose turn it is.
