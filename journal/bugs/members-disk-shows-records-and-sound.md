# A member's disk shows who called whom, and holds messages and recordings as plain sound

**Open.**

**Who found it.** The model that listed [the manual's exceptions](../exceptions.md).

**How it shows.** A search of the members' folders finds a caller's number, and the bytes of its message.

**Cause.** The provisioning and the calls that have keys are sealed. Other calls, the archive and the sound files are not.

**Why no fix exists while the secret is on that disk.** After a power cut, members must come back and serve every record and message with nobody there to type a key. They start from their disks and nothing else. So whoever has copies of those disks can start the same program on them, and be served the same, however the files are sealed. `members force` must do so from a single member's disk, which rules out sharing a key among members. By default the secret is in `/etc/stayline` and the data in `/var/lib/stayline`, which most machines have on one disk.

**What would help.** With the secret on another disk, sealing would protect a data disk that is stolen or thrown away alone. That was not built. It needs new formats for the archive and the sound files, and a change of the secret would have to rewrite all of them. An encrypted volume gives the same protection today, and `doctor` warns of a member that has none.

**Test.** `test/repro/members-disk-shows-records-and-sound` is expected to fail.
