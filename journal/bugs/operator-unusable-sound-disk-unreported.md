# If the folder for sound is unusable from the start, no call is recorded and no message taken, while `status` and `doctor` say that all is well

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** In [the script](../../test/repro/operator-unusable-sound-disk-unreported), the caller hears "Sorry, that is not possible at the moment", and the call has no recording. `status` lists no trouble and `doctor` exits with 0, for ever. Every run.

**Cause.** No trouble was raised until the cluster had stored a first file, so that one without voicemail might have a small disk.

**Fix.** A disk that fails or hangs is always a trouble. A full one is, once any mailbox or recording is provisioned.

**Test.** `TestASmallDiskIsATroubleOnceSoundIsProvisioned`.

**Cost.** A member with a small disk and no sound reads the provisioning after a change, at most every 10 s.
