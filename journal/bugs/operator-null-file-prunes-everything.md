# `apply --prune` of a file with only `---` deleted everything

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** A dry run listed every deletion, although an empty file is refused. A template that renders nothing gives such a file.

**Cause.** The library reads a null document without an error.

**Fix.** It counts as an empty file. `{}`, which an empty cluster exports, still applies.

**Test.** `TestAFileWithOnlyANullDocumentIsEmpty`.
