# Leads on phones, connections and lamps

| Lead | What was tried | Result |
|---|---|---|
| A lamp stayed lit for 14 s after a drain across an outage. | Outages of 5 s to 2 minutes on the virtual clock. | [A bug](bugs/phones-lamp-wrong-after-outage.md), fixed. |
| An outage of the uplink of about 26 s resets phones. | Read the limits against TCP's back-off, and tested. | [Two bugs](bugs/phones-reset-before-the-limit.md), fixed. |
| 23 connections were reset after their backup's blip. | Ran the audit's seed 902 again. | It did not repeat, and [stays open](bugs/audit-findings-not-traced.md). The run showed [another bug](bugs/phones-stalled-after-outage.md), fixed. |
| In that run a drain logged that connections could not move, for "cannot assign requested address". | Read the logs. | None broke: the heir adopted 26 from their marks. It probably still had sockets from an earlier move that went elsewhere. The log line no longer says that they will be reset. |
| A stall inside a TLS record, and a BYE at a full inbox. | | Both were [fixed](bugs/phones-tls-stall-in-record.md) [earlier](bugs/phones-full-inbox-drops-bye.md). |
| A UDP phone on a lost fixed address is not told of a voice message within 5 s. | Read the code; not run. | The manual says that its lamps stand still until it refreshes. The news is kept, and tried at most 32 s apart for an hour. |
| Lamps are up to 7 s stale with a slow hook. | Read the code; not run. | Copies of a NOTIFY leave after 0.5, 1.5, 3.5 and 7.5 s, as RFC 3261 has it, so a move of over 3.5 s gives that. No time is promised. |
| No test covered the reason `cipher`, or a connection that cannot move. | Wrote both. | No bug. |
| An outage of minutes, or one at a fixed address, resets a busy connection. | Tested both. | [A bug](bugs/phones-outage-resets-busy-connection.md), fixed. |
| The 3 s for an INVITE can reset a phone's only live connection. | Read the code, and tested with a stalled backup. | [A bug](bugs/phones-stalled-backup-resets-connection.md) where the server was the cause, fixed. It also happens if the phone's other flow is registered but dead, and this one loses everything for 3 s as a call comes. That is the documented limit, and stays: an INVITE that was left in the connection could ring the phone after its call had ended on the other flow. |
| TLS 1.2 with RSA key exchange, or with CBC and SHA-256, is refused. | Read the list of suites. | The manual was too wide, and now lists them. The first has no forward secrecy, and Go has no defence against Lucky 13 for the second. |
| A next hop on TCP is not looked up by SRV. | A script with a name server | [A bug](bugs/trunks-uri-on-tcp-skips-srv.md), fixed. |
| HEP shows `Authentication-Info`. | A test of the mask | [A bug](bugs/trace-shows-authentication-info.md), fixed. |
| An offer with `rtp/avp` in lower case gets 488. | Read the parser; not run. | It is refused, and that stays. SDP's values have case, and no end is known to write it so. |
| A crypto line with an MKI is refused. | Read the parser and `TestParse`. | As the manual says. The offer's next usable line is taken. |
| TLS renegotiation | `openssl s_client` asked for one on TLS 1.2. | The connection is reset, since the server does not renegotiate. The manual now says so. |
| A drain with hooks counted 1.3 s of `silent_ms`. | One call through a drain and one through a SIGTERM, each with hooks of 0, 1.3 and 3 s | It did not repeat. The records had 0.1 s at most, as had the ends' longest gaps. No load was tried. |
