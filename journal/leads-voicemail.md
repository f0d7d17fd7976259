# Leads on menus and voicemail

These come from reading the code. One was real: if an extension was reused while a backup ran, its next holder after a restore would have got the newer messages.
A backup now leaves out a mailbox that is newer than its provisioning (`TestABackupHasNoMailboxThatIsNewerThanItsProvisioning`). The rest could lose or leak nothing, and have not been tried.

| Lead | If it is real |
|---|---|
| Closing a mailbox sends no NOTIFY. | A lit lamp stays lit until the phone next asks. |
| A mailbox that was closed by mistake cannot be reopened. | The operator can download its messages, but not its greeting. |
| Hold music is loaded under the relay's lock. | A first hold with long music delays other anchors. |
| With 100,000 messages on two cores, a write to the ledger took up to 697 ms while 200 callers confirmed theirs. | Sound files can delay the logs. |

Not tried: a frozen or slow disk for sound, S3 over HTTPS, five members, and a real phone that answers an intercom call by itself.
