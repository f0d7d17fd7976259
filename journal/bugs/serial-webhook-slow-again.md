# A webhook that serves one request at a time can still get its backlog slowly

**Open.** Rank 3. It has not been traced, and no fix has been tried.

**Who found it.** A rerun of the script of [an earlier bug](records-serial-webhook-starved.md).

**How it showed.** On a crowded machine, 269 and 58 of 400 records had arrived after 60 s, none of them twice. A third run delivered all in 22 s, as one of ca0c8924 did in 21. The sender has not changed since that release.

**Test.** [The script](../../test/repro/records-serial-webhook-starved) shows it now and then.
