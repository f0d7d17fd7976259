# A merged form saved a person whom nobody chose

**Found by** a model that used the page in a real browser, and had written none of the code.

**How it showed.** An operator moved a number to another tenant while a manager changed its destination. The merge showed the manager's extension in the new tenant, unmarked. Hours that were unticked during a change of tenant kept their old destination too.

**Cause.** Extensions were compared and kept without their tenant.

**Fix.** Every value that names something of a tenant goes with whoever chose the tenant, and the other's choice is reported as dropped. Hours that are ticked again under another tenant lose such values.

**Test.** The cases "a move beside an edit", "an edit beside a move" and "hours kept through a move" of `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`.
