# Leads on menus and voicemail

These come from reading the code, and none has been shown.

| Lead | If it is real |
|---|---|
| A mailbox is closed and its extension reused while a backup runs. The backup then has messages that are newer than its counts of closed mailboxes. | After a restore, that extension's next holder gets them. |
| Closing a mailbox sends no NOTIFY. | A lit lamp stays lit until the phone next asks. |
| A mailbox that was closed by mistake cannot be reopened. | The operator can download its messages, but not its greeting. |
| Hold music is loaded under the relay's lock. | A first hold with long music delays other anchors. |
| With 100,000 messages on two cores, a write to the ledger took up to 697 ms while 200 callers confirmed theirs. | Sound files can delay the logs. |

Not tried: a frozen or slow disk for sound, S3 over HTTPS, five members, and a real phone that answers an intercom call by itself.
