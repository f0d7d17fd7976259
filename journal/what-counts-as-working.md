# What the page may show as working

**The problem.** With every server dead and a separate store, the page showed 12 green calls and working trunks. After 12 s without a majority it said
"no call was hit" of 12 silent calls. Both have one cause: it read the view and the accounts of takeovers, and only a survivor that takes over writes those.

| Evidence that a server works | Outcome |
|---|---|
| It is not fenced | The old rule. Nobody fences the last servers. |
| It answers the API | A busy server misses the 300 ms, and would be shown as down while it carries calls. |
| The grantors' leases | Exact, but they are in child processes of the members, and would need a new question. |
| **Its own word, or a heartbeat in the ledger within 3 s** | Chosen. It needs nothing new, so it also holds beside fcf2955. A silent death of the last server shows up to 3 s late. |

A server that resumes after an outage now stores an account of it, from level 1 on. Deriving outages from the records' `silent_ms` would show them only once the calls had ended.
A loss is dated by the server's last sign of work. "No call was hit" is gone, since a server that owns no call may carry the audio of many.

**Search.** Three digits occur in about one id in 190, and in more Call-IDs, so a number is now looked for only among the parties. A live call's summary names its other parties,
for each tenant apart. The first version let a tenant find a call by another tenant's extension, which its test caught.
