# Waiting sound ignores `keep_free_mb`

**Fixed.**

**Who found it.** A model that reviewed the code and had written none of it.

**How it showed.** It was read in the code.

**Cause.** The spool was always given the default, and a server that is no member could not have the setting.

**Fix.** The spool gets it, and any server may set it.

**Test.** `TestSoundThatAFullDiskRefusesIsMergedFromMemory` covers the spool. No test covers the line that passes the setting to it.
