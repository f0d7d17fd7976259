# A party that was muted as it entered a room did not hear that it was recorded

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** It had next to nothing of the announcement.

**Cause.** A mute cut off whatever was playing.

**Fix.** It lets the announcement finish. The mute itself still applies at once.

**Test.** `TestAMuteLetsARoomsAnnouncementFinish`. [The script](../../test/repro/centre-mute-cuts-room-announcement) has the steps.

**Cost.** None.
