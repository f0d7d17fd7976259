# The page saved things that it had not shown

| How it showed | Cause | Fix |
|---|---|---|
| A number got another tenant. The form still named the old tenant's person, and saved the new tenant's phone of that extension. | A box named its value only when it was drawn. | A field whose type names something of the tenant's is emptied when the tenant changes. Naming it anew was not enough, since a click on Save can follow before the name comes. |
| Two people turned on one mailbox, and the second's repeated save removed the first's e-mail address. | An empty mailbox counted as a value that overrules the other's. | Where both sides have an object, only the values in it are compared. |
| A preview outlived its tenant, and imported into a later one of that name. | Its tag covered only the things that would change, and new phones were absent from both. | The tag also covers when each owner's name was last deleted. This mends the API's `preview` too. |
| Messages and Recordings said "There are no messages" for minutes while two waited. | A list was asked for again only after a failure. | Every list refreshes. A refresh never overtakes a search or a turn of the page, and keeps its rows when it fails, since one may be playing. |

**Tests.** The cases "a number's new tenant", "a mailbox turned on twice" and "a namesake after the preview" of `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`, and "new messages" of `TestThePageShowsWhatIsTrue`.
