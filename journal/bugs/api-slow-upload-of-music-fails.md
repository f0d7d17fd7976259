# A slow upload of music was cut off

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** Ten minutes of music at 6 Mbit/s were cut off after 10 s.

**Cause.** Tenants, menus and queues had the size that sound needs, but not the time.

**Fix.** They have a minute, as a greeting does.

**Test.** `TestEachLargeBodyHasTheTimeForSound`.

**Cost.** Such a write waits up to a minute if the store loses its majority in the middle of it.
