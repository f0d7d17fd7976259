# An heir confirms a message whose sound waits on the lost server

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-heir-confirms-message-whose-sound-waits), callers heard "Your message has been saved", and each message had 14 s of 33.

**Cause.** Only the members looked at the note of waiting sound. After # the owner sealed the file itself, and the chunks that the lost server brought later had no draft.

**Fix.** A seal fails while a note names the call and a server's loss has left a hole, or while that hole is over 6 s. The caller is then told that the message could not be saved. It is delivered all the same. [Late sound is merged](../late-sound.md). The first version had [two](sounds-pause-before-takeover-denies-whole-message.md) [faults](sounds-heir-confirms-message-whose-start-waits.md).

**Test.** `TestAMessageThatLacksALostServersSoundIsNotConfirmed`.

**Cost.** A caller whose message spans a takeover of over 6 s is told that it could not be saved, though the rest is delivered.
