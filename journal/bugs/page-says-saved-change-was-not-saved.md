# The page said "Nothing was saved" of a change that was in force, and refused Istanbul

**Fixed.**

**Who found it.** A model that tested the [fixes to the page](page-saves-and-shows-wrongly.md), which had caused both, and had written none of them.

**How it showed.** A save's answer was lost, and the second Save blamed somebody else. Five cities were refused as time zones.

**Cause.** The form asked although no edit was left. A guessed name for a zone stood beside the listed one, so the city fitted two options.

**Fix.** A form whose edits are all stored is done. A name is guessed only for a city that the browser does not list.

**Test.** `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`, and [the script](../../test/repro/page-says-saved-change-was-not-saved).
