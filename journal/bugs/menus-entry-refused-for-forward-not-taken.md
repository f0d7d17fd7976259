# A phone could not be entered at a menu, because of a forward that the call would not have taken

**Fixed.**

**Who found it.** A model that tested recent fixes on real processes, and had written none of them.

**How it showed.** An outside caller entered the extension of an idle phone whose `busy` forward is a room without a PIN, and the phone did not ring. It was a regression of [an earlier fix](menu-entry-forwarded-into-room.md).

**Cause.** The menu refused the whole extension if any forward of it could lead to such a room.

**Fix.** The check now comes when the hunt reaches something that the cluster itself answers. So the phones ring, and only the step towards the room fails, after which the caller is back at the menu. This also stops a phone's own 302 to the room, which the earlier check could not see. A destination counts as entered if it is neither a key's nor `no_input`, so nothing new is stored and an heir decides alike.

**Test.** `TestAnEnteredPhoneRingsButPassesNobodyToAnOpenRoom`, `TestAMenusKeyFollowsAForwardIntoAnOpenRoom` and `test/repro/menus-entry-refused-for-forward-not-taken`.

**Cost.** A further menu or queue does not know how its caller came, so one that could lead to such a room without a key is still refused as a whole.
