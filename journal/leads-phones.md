# Leads on phones, connections and lamps

| Lead | What was tried | Result |
|---|---|---|
| A lamp stayed lit for 14 s after a drain across an outage. | Outages of 5 s to 2 minutes on the virtual clock. | [A bug](bug-phones-lamp-wrong-after-outage.md), fixed. |
| An outage of the uplink of about 26 s resets phones. | Read the limits against TCP's back-off, and tested. | [Two bugs](bug-phones-reset-before-the-limit.md), fixed. |
| 23 connections were reset after their backup's blip. | Ran the audit's seed 902 again. | It did not repeat, and [stays open](bug-audit-findings-not-traced.md). The run showed [another bug](bug-phones-stalled-after-outage.md), fixed. |
| In that run a drain logged that connections could not move, for "cannot assign requested address". | Read the logs. | None broke: the heir adopted 26 from their marks. It probably still had sockets from an earlier move that went elsewhere. The log line no longer says that they will be reset. |
| A stall inside a TLS record, and a BYE at a full inbox. | | Both were [fixed](bug-phones-tls-stall-in-record.md) [earlier](bug-phones-full-inbox-drops-bye.md). |
| A UDP phone on a lost fixed address is not told of a voice message within 5 s. | Read the code; not run. | The manual says that its lamps stand still until it refreshes. The news is kept, and tried at most 32 s apart for an hour. |
| Lamps are up to 7 s stale with a slow hook. | Read the code; not run. | Copies of a NOTIFY leave after 0.5, 1.5, 3.5 and 7.5 s, as RFC 3261 has it, so a move of over 3.5 s gives that. No time is promised. |
| No test covered the reason `cipher`, or a connection that cannot move. | Wrote both. | No bug. |
