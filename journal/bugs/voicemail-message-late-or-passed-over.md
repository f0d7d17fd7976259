# A message came late, or was passed over

Fixed. `test/repro/voicemail-message-late-or-passed-over` shows both.

**Passed over.** A visit must not play a new message again once it has become a saved one. It remembered only its first and last new
message, and skipped every saved one between them. One that was saved earlier lies there as soon as the owner skips a message with `#`,
or marks one as heard through the API. The visit now keeps a checksum of each new message that it has played. The keys themselves
would take over ten times the room in a call that is saved at every step. Marking the visit in each message's note would bound nothing
in the call, but changes what is stored and backed up.

**Late.** The members delivered a draft once its call had left the ledger. A call stays there until all its ends are cleared, and the
INVITE to an unplugged phone is repeated for 32 s. That is a common reason to reach a mailbox, and the message, its lamp and its
e-mail came 22 s after the hang-up. They now wait only until the call's record is written. No script runs after that.

## A false lead

Bills seemed up to 7.5 s too long, with no doubt, for callers who hung up while every node was down. The scripted phone caused that: it
accepted the heir's re-INVITE after it had sent its own BYE. With a phone that answers 481, as `voicemail_kit.hang_up` does, all 24
bills were within their doubt.
