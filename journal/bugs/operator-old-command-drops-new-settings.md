# An earlier command dropped what it did not know

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** Its backup had no queues or messages, and its `export` and `apply` closed every mailbox. All exited with 0.

**Cause.** The cluster served any client, and those commands ignore unknown fields.

**Fix.** The command states its level in a header, and exports and changes refuse a lower one than the cluster's. A command that states none is told from other programs by the name that it asks for in TLS, and counts as level 2.

**Test.** `TestAnEarlierCommandIsRefusedAndOtherProgramsAreNot`.

**Cost.** Backup hosts must be upgraded before `upgrade finish`. Until then the earlier commands cannot be told from that of ca0c8924, and are served.
