# A slow save passes `calls_per_s`

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** More calls than `calls_per_s` leave on a trunk in one second of the clock: after a short stall of the store, and when calls are short. The script saw this: 5 INVITEs in the second in which the disks return, and 5 or more of the 8 short calls in one second. None of them had failed.

**Cause.** prepareInvites in internal/call/dial.go stamps a leg with its second before the save, and it leaves whenever that returns. And usesOf in internal/call/limits.go counts only legs that are still ringing or up. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-rate-passed-after-slow-save`, which is expected to fail.
