# A recording in two sites can lack a quarter of a second without listing it

**Open.**

**Who found it.** The lab, at 848f70c1, on a quiet machine.

**How it shows.** Before any fault, the recording of a call through a menu lacked 258 ms of one phone, and listed no gap. Every other limit held.

**Cause.** It was not traced, and no fix was tried.

**Test.** `test/open/scenario centre-in-two-sites`
