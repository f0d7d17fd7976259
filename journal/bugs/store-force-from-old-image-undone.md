# A force of a disk from before the others joined was undone

**Found by** a model that tested the store and had written none of it. `test/repro/store-force-from-old-image-undone` shows it.

**How it showed.** The founder was forced from an image of when it was alone. When the two others returned it took its disk for an old one and rejoined them, and what it had confirmed since the force was set aside.

**Cause.** A forced history was known only by the seats that it had removed, and this disk knew none.

**Fix.** A force already leapt 2^20 terms, which elections never reach. Now the leap marks an era, and a history of a later era has overtaken one that seats disks it does not know.
The era is at least the clock's second, so it also follows a force that the image has missed. If the others have removed the forced disk too, the two histories wait for the operator, as before.

**Tests.** `TestAForceOfADiskFromBeforeTheOthersJoinedStands` and `TestAForceOfAnyOldCopyIsNeverUndone`. In `TestAfterAnyLifeOnlyTheTrueHistoryStarts`, an old disk that has run alone gained 100 leaps of terms, which now means that it was forced.
It gains half a leap. A sole member gains one term for each start, so that is still far more than can happen.

**Cost.** Terms after a force have 16 digits.
