# The page saved forwards that lead nowhere, and surprising extensions, without a word

**Fixed.**

**Who found it.** A model that tested the page and had written none of it.

**How it showed.** A forward to a barred country, to a local number without an area code or to the phone itself was saved, and calls to that phone then got 403, 404 or 482.
The extensions 911 and `*98` got no warning, and `..` got "No node answers". The preview of a sheet that moved a number named neither tenant.

**Cause.** Provisioning checked only the form of an outside number, since only routing knows how it is dialled. A browser takes `..` for a step in the path, so that request never reached its handler.

**Fix.** The API asks routing about each new forward. A change of one phone is refused at the field. A file or a sheet gets a warning instead, since it may be the export of a cluster that has such a forward. Stored forwards and backups are not judged.
A new extension gets a warning if it is an emergency number or begins with a star. So does a number that moves, with the names of both tenants. The page itself refuses a name that is just dots.

**Tests.** `TestAForwardThatLeadsNowhereIsRefusedAtItsField`, `TestADeadEndInAFileLoadsAndBlocksNoEdit` and `TestSurprisingChangesGetAWarning`.

**Cost.** A program must add a prefix to `allow` before it forwards a phone there.

**What is left.** Only phones' forwards are judged, and only when they are set. A later change of `allow` can still bar one, and a loop of two phones is found only by a call.
