# With slow disks, the loss of a server made a phone or two of other servers reconnect

**How it showed.** Two of three members take 2 s for each sync, and a server is lost. In about one run in four, one of 2,000 phones reconnected though its server was healthy, 17 to 20 s after the loss. It had been over 100 in every run.

**Cause.** No server had reset anything. The phone that was traced had sent a REFER, whose response waited for several saves in a row, and gave its connection up after 10 s of silence. Its call had been the lost server's, and the heir's phones were waiting too: [for 16 s](../far-backups.md#slow-disks).

**Fix.** A request on a connection that has had no response for 3.5 s gets 100 Trying (RFC 4320 §4.1), unless the phone is being sent something else. An INVITE gets only a line end. A 100 would stop its timer, and the transport cannot promise that a call will answer.
The request stays in the mark, so an heir still handles it.

**A wrong turn.** A 100 Trying had been built before and thrown away, since phones still reconnected with it. The heir's wait was then still there, and no 100 could leave in it.

**Test.** `TestAPhoneHearsThatItsRequestWaitsAndAnHeirStillAnswersIt`, and `BYSTANDERS=1 test/repro/gray-slow-disks-stall-takeover`. Six runs of its scenario, on six seeds, had no such phone. At the old rate that would happen about one time in six.
