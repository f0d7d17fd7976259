# Part of an export passed for the whole over HTTP/1.0

**Found by** a model that tested connectors and the API, and had written none of the code.

**How it showed.** Two members crashed during `/v1/records.csv`. The client got 4,990 of 60,000 rows and exited with 0. A plain nginx proxy speaks HTTP/1.0.

**Cause.** A failure is shown by leaving out the last chunk, and HTTP/1.0 has no chunks.

**Fix.** The route refuses HTTP/1.0 with 505, and names nginx's setting. Resetting the connection in place of closing it would depend on each proxy passing that on, and a length would need the whole file first.

**Test.** `TestAnExportIsRefusedWhereItCouldNotShowThatItWasCut`. The script is `test/repro/records-cut-csv-passes-for-whole`.
