# Menus, mailboxes and parking in the directory

**The problem.** A ring group was named in a dozen places of the directory: its checks, listing, export, backup and deletion. Menus and parking would each have repeated them, and so would queues and rooms.

| Question | Chosen | What lost, and why |
|---|---|---|
| How is a new kind added? | It implements `feature`, and is named in one table and in its tenant's list. | Reflection over the tenant's fields would save those lines, but hides which field is stored under which key. |
| Is parking a setting of the tenant? | No, it is a thing of its own. | A file that gives any setting replaces them all, so adding `parking` to a tenant would have cleared its caller ID. |
| Which loops of menus are refused? | Those that need no key. | Refusing all would forbid "press star to go back". |
| Where is the night switch? | In the tenant's provisioning. | As a note in the ledger it would cost a read in every call to a number with hours. |
| In what order does a restore go? | Sounds first, which an unfinished restore may leave unnamed. | Music used to follow its tenants, which were first stored without it. A menu cannot be stored without its greeting. The price is that an older node refuses such a restore. |
| Where are greetings of menus? | With hold music, in the directory, up to 30 minutes a tenant. | As sound files they would not change in one step with the menu that names them. |

None of these was timed.

**A wrong guess.** The roll from fcf2955 seemed to cover the next one too. Run from 80de31e, it showed that `upgrade finish` reported success when an old node answered it, since that node was at the highest level that it knew.
