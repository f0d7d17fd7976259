# Sound that waited for the members' disks was lost with its server, or past 128 MB

**Fixed.** The copy [now stays until it has a receipt](../late-sound.md).

**How it showed.** While the members' disks hung, chunks waited in the memory of one incarnation's relay. A stop, a crash or a lost lease dropped them, and so did the 129th megabyte. `stayline drain` said that the node held nothing.

**Options.** Writing every chunk to the server's disk first would add a write to each half second of each call. Handing a chunk over to the disk for good would let a message be confirmed before the members have it, and would lose the [fair order](sounds-backlog-outlasts-members-wait.md) of the backlog.

**Fix.** A chunk that has waited for 1 s is copied to `unsent` in the server's `data_dir`, and the recorder goes on offering it from memory. If that succeeds, the copy is deleted. The spool belongs to the process, and sends whatever the recorder had no room for or still had when it ended, after a restart too.
The server lists those calls in a note of the ledger. Members make no file of them, and a drain does not return, until the note is gone or has not been renewed for 10 minutes. A stop waits for up to 30 s.

**Cost.** If a server with waiting sound never returns, those recordings are listed 10 minutes late. While the members' disks are full they wait for no server, since only finished files free room.
A crash still loses the last 1.5 s, and everything if the server's own disk hangs too.

**Runs.** With a hang of 43 s, b9838188 lacked 12.6 s of a call of 40 s and said that the node held nothing. With the fix it lacked nothing in two runs with a kill, and in one with a stop, which ended 0.2 s after the disks were back.
With a call of 8 s, the very first run listed no recording within 60 s of the restart. Its logs were not kept, and 13 further runs passed, so that is not traced. A note that stayed in the ledger would look so, and the server now checks its note each minute even when nothing waits.

**Test.** `TestSoundThatWaitsOutlastsItsServersStop`, `TestSoundForWhichMemoryHasNoRoomIsLeftToTheSpool`, `TestNoFileIsMadeOfACallWhoseSoundStillWaitsOnAServer` and `TestSoundThatWaitsOnAServerHoldsUpItsDrain`. [The script](../../test/repro/sounds-stop-loses-waiting-sound) has the steps.
