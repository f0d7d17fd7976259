# A transfer failed for a name in its REFER

**Found by** a model that read the code while it tested clients, and had written none of it.

**How it showed.** In a test, a REFER got 400 if the name in `Refer-To` had an escaped quote and a comma, or if `Referred-By` had no URI.

**Cause.** sipgo reads `Refer-To` with its parser of routes, which knows no escapes. It also parsed `Referred-By`, which Stayline never uses.

**Fix.** `Refer-To` is read as From and To are, and `Referred-By` is left as text.

**Test.** `TestTransferIsMadeWhateverTheNamesInItsRefer`. It was not run on real nodes.

**Cost.** None.
