# A call during a restore broke a queue's counts

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** The queue reported one caller who had joined, three who were answered and minus two who had given up.

**Cause.** The notes came last, and each was put only if its key was free. The call had made one count already, so the backup's was dropped.

**Fix.** Notes without sound are loaded before the provisioning, and so before any call can use them. That holds for PINs and agents' statuses too.

**Test.** `TestStatusesAreInPlaceOnceARestoredQueueIs`.

**Cost.** The command holds those notes in memory.

**On the way.** Adding the backup's counts to the cluster's was considered. It needs a mark for each count, so that a second run does not add it again, and leaves old PINs working meanwhile. The script knew that the restore was still running by counts of zero. It now knows that by the records that are still missing.
