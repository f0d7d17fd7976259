# A drain reset the connection of a phone that was far behind

**Found by** a model that went through the manual's exceptions. The manual named it.

**How it showed.** A phone had not read a long backlog when its address was moved. Its connection was reset, though it would have outlived a crash.

**Cause.** A drain packs a connection together with all that is queued for it. If that did not fit a parcel or the kernel's buffer, the connection was closed, which also removed its mark.

**Fix.** Such a connection is left to its mark, and the heir adopts it as after a crash. A frozen connection stages no more than a mark can hold.

**Test.** `TestAPhoneThatIsFarBehindOutlivesADrain`.

**Cost.** What was queued beyond 124 KB is lost, as in a crash, and the address waits 0.5 s for such a connection.
