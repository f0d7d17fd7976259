# The fix for joined sheets refused sound ones

**Found by** a model that tested the first fix of joined sheets and had written none of it.

**How it showed.** Sound sheets that c33e5c9 imported are refused: a header cell with a line break, a title that names two columns, a note "Extension".

**Cause.** internal/base/sheet/read.go, skipTitles looks for the header in single lines, not in CSV rows, and takes the first that names two columns. header.go, isMeant takes a row without digits for a header if any cell, even of an ignored column, is a required column's name.

**Fix.** The first header is looked for in CSV rows, which may span lines. A row that has numbers, host names or labels with a colon beside two names is a title. Ignored columns take no part in telling a later header.

**Test.** `TestWordsOfAHeaderElsewhereDoNotSpoilASheet`. The script is `test/repro/operator-import-refuses-sound-sheets`.

**Cost and what failed.** The fix that caused it had been tested only with sheets that should be refused or joined.
