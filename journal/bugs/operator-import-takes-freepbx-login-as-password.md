# A trimmed FreePBX export was read as our own sheet

**Fixed.**

**Who found it.** A model that tested the fresh fixes and had written none of them.

**How it showed.** Its login code became the SIP password. The name Null refused a file too.

**Cause.** [Two fixes before](operator-import-mistakes-own-sheet.md) gave every tie to our layout, and matched NULL in any case.

**Fix.** An export wins a tie if the sheet has its own name for the password. Null is a name again.

**Test.** `TestATrimmedFreePBXExportStillGivesItsSecret`
