# `init` under a strict umask shuts the service out

**Found by** a model that tested the operator's tools and had written none of them. `test/repro/operator-init-under-strict-umask` shows it.

**How it showed.** After the runbook's removal of `/etc/stayline`, `init` with the umask 027 succeeded. The service could not open its configuration.

**Cause.** The folder was made under the umask, and only the files in it were given to the service's group.

**Fix.** A folder that others cannot enter is opened to that group.

**Test.** `TestTheServiceCanReachItsFilesWhateverTheUmask`.

**Cost.** None.
