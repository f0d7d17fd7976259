# A recorded call of over half an hour that ends while a backup runs is in that backup with only its first half hour, and silence for the rest

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** `backup` and `restore` exit with 0. The restored recording is listed with its whole length and no gap, and is silent after 30:00.

**Cause, as read in the code:** internal/voicemail/backup.go, Export pages through the notes by key, with no snapshot. A recording's later files are under "recording-part/", which sorts before "recording/" (internal/recording/recording.go), so the backup has passed them and still meets the recording itself. catalog.Open plays a part that has no note as silence.

**Test.** [The script](../../test/repro/sounds-backup-cuts-long-recording) has the steps, and is expected to fail.
