# Disks that hung or were full for over 10 s shortened messages and recordings

**Fixed.**

**Who found it.** The manual listed it as a limit. The first runs of [the soak of sound](../../test/repro/store/sound-soak) showed it, and a second fault.

**How it showed.** With seeds 1 and 2, six messages lacked up to 5.7 s. Eight recordings lacked their start, most of them 10 s, and one after a hang of only 3.8 s.

**Cause.** A server gave a chunk up after 10 s, and members finished a draft 11 s after its call, whether or not the disks had worked meanwhile. A call's recording was refused during a hang as a message is, and tried again only after 10 s.

**Fix.** A server offers a chunk until it is taken, 16 at a time. Members that find no end mark first store a trial file, and count the 10 s from then. From level 3 only full or failing disks refuse a call's recording. Both seeds then passed, and so did seeds 3 and 4 for 300 s, on three members and on five with minio.

**What was rejected.** Waiting for as long as the members say that they take no sound would never finish a draft on a full disk, which could then never be emptied.

**What remains.** Sound that waits is in one server's memory. It is lost past 128 MB, or if that server stops before the disks are back. A call that begins while the disks are full is still recorded only from its next try, with the gap listed, and the soak excuses that.

**Test.** `TestDoneWaitsForTheStoreAndOwnsToWhatItLost`, `TestAMessageWaitsForItsServerAfterALongHang` and `TestARecordingBeginsThoughTheStoreIsSlow`.

**Cost.** One more small write for a draft without an end mark.
