# With slow answers, the page saved the wrong destination or none

**How it showed.** Down and Enter, pressed before the suggestions had refreshed, chose from the list of the earlier text. A save waited only for the last box that was left, so it dropped a forward whose look-up ended later, and said "was saved". Members that were typed quickly ran together, because the box was emptied only when its look-up ended.

**Fix.** One rule covers all three: the same keys choose the same, however late the list comes. Leaving a box or pressing Enter captures its text and the arrow keys that still wait for their list. Choices are taken in their order, and a save waits for those of every box. A name that several people share stays in its box, and the save says so.

**Rejected.** Emptying the list at each key would have stopped the wrong choice. But the list would flicker, and Down and Enter would do one thing on a fast line and another on a slow one.

**Tests.** The cases "keys before the list", "a late look-up", "quick members" and "a shared name" of `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`. They hold requests back and release them, and so do not depend on time.
