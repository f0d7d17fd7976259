# An import took a date for a password, unless it was written in American English

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** `05.Jan` and `2024-01-05` were imported as passwords, and `1.001` as an extension. Each is what a spreadsheet in some country makes of a typed value, so the phone could not register.

**Cause.** The check for such damage knew only the forms of an American spreadsheet.

**Fix.** It knows dates in the three orders of their numbers, months in seven languages, a time of day, and a point between thousands. `Jan 12` is still taken, since it may be a name.

**Test.** `TestEveryColumnIsCheckedForASpreadsheetsDamage`.

**Cost.** A value that really looks so needs `="…"` around it.
