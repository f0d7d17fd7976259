# A late copy of a NOTIFY set an old message lamp

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** After 2 s of packet loss a phone was told "yes", and then "no" by a copy of the NOTIFY before.

**Cause.** Each change began a NOTIFY of its own, outside any dialog, while the last was still being repeated.

**Fix.** One such NOTIFY is under way on a flow at a time. A new state ends its copies, and is sent under the same Call-ID with a higher CSeq.

**Test.** `TestLateCopyNeverSetsAnOldMessageLamp`. The script is `test/repro/phones-late-notify-sets-old-message-lamp`.

**Cost.** None.
