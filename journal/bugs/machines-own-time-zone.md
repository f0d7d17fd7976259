# `localtime` was taken for a time zone

**Found by** a model that tested provisioning and had written none of the code.

**How it showed.** Opening hours with `time_zone: localtime` were accepted, so each server judged them by its own zone. A listing of records took that name too.

**Cause.** Go's `LoadLocation` opens any file of the machine's database, and only the name `Local` was refused.

**Fix.** A zone's name must begin with a capital, as all of the IANA database do and the machine's own files do not.

**Test.** `TestAMachinesOwnTimeZoneIsRefusedButRestored`.

**Cost.** `restore` goes through the same checks, so a plain refusal would have locked such a backup. A change now has the field `restored`, which lets that name through. Hours that are stored go on working, and must be given a real zone at their next change.
