# In a new cluster whose disks for sound are too small, no call is recorded and no message is taken, and neither `status` nor `doctor` ever says so

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-unfit-disks-never-reported), the call is not recorded, and the mailbox plays its prompt of failure. `status` has no warning, and no member's `doctor` mentions sound. The API's 507 says "`stayline status` says why".

**Cause.** No trouble was raised until the cluster had stored a first file, so that one without voicemail might have a small disk.

**Fix.** A disk that fails or hangs is always a trouble. A full one is, once any mailbox or recording is provisioned.

**Test.** `TestASmallDiskIsATroubleOnceSoundIsProvisioned`.

**Cost.** A member with a small disk and no sound reads the provisioning after a change, at most every 10 s.
