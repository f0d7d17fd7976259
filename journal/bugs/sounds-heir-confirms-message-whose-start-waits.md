# An heir confirms a message whose start is on the lost server

**Fixed.** No release had it in this form.

**Who found it.** A model that tested the fixes to sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-heir-confirms-message-whose-start-waits), the members' disks hung from the beep on, and every node was killed. The caller heard that the message was saved, and it had at most 10 s of 29.

**Cause.** A hole at the start was refused only with the server's note, which the hung ledger never took.

**Fix.** Now that [silence leaves a trace](sounds-pause-before-takeover-denies-whole-message.md), a start that is over 6 s late is refused too, if the call has changed owners.

**Test.** `TestAMessageThatLacksALostServersSoundIsNotConfirmed`.
