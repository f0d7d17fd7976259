# `dial_extensions` let an outside caller into a meeting through a phone's forward

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** It was read in the code, and then shown in a test. A caller entered the extension of a phone that forwards to a room without a PIN, and was not refused.

**Cause.** The menu followed forwards only in search of emergency numbers.

**Fix.** The same search refuses a room without a PIN. A room with a PIN guards itself, and one that is reached by its public number is open to outsiders anyway.

**Test.** `TestAMenuLetsNobodyIntoAnOpenRoomThroughAForward`.

**Cost.** A phone with such a forward, even one for busy, could not be entered at a menu, until [a later fix](menus-entry-refused-for-forward-not-taken.md).
