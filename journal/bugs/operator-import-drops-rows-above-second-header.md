# Rows above a second header were left out

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** `import phones` silently leaves out every row above a second header that names one column more, as when two tenants' sheets are joined.

**Cause.** sheet.Table.findHeader (internal/base/sheet/read.go) takes the row among the first 50 that names the most columns, and treats all above it as titles.

**Fix.** Reading starts at the first header, and not at the one that names the most columns. A row of values above it refuses the file.

**Test.** `TestNoRowIsPassedOverInSilence`. The script is `test/repro/operator-import-drops-rows-above-second-header`.

**Cost and what failed.** This fix refused [three kinds of sound sheet](operator-import-refuses-sound-sheets.md) until it was mended.
