# An heir confirms a message whose sound waits on the lost server

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-heir-confirms-message-whose-sound-waits), callers heard "Your message has been saved", and each message had 14 s of 33.

**Cause.** Only the members looked at the note of waiting sound. After # the owner sealed the file itself, and the chunks that the lost server brought later had no draft.

**Fix.** A seal fails while a note names the call and a server's loss has left a hole, or while that hole is over 6 s. The call tries for 20 s, and then says that the message could not be saved. It is delivered all the same. [Late sound is merged](../late-sound.md). In the script all six callers now hear the confirmation once the server is back, and the messages have 32.5 to 33.0 s.

**Test.** `TestAMessageThatLacksALostServersSoundIsNotConfirmed`.

**Cost.** A caller whose message spans a takeover of over 6 s waits 20 s, and is told that it could not be saved. So is one whose phone sent nothing for that long around a takeover.
