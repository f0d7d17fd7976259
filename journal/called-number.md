# Where a carrier's INVITE has the number that was called

## The problem

An inbound call is routed by its Request-URI, and by To if that has none of our numbers. Some carriers address every call of an account to its main number, and give the number
that was dialled only in To or in `P-Called-Party-ID` (RFC 7315 §4.2). The main number is one of ours, so every call would ring its destination.

## Options

| Option | Outcome |
|---|---|
| Always read To first | Not built. A call that a carrier diverts from one of our numbers to another keeps the first in To, and would ring the number that diverted it. |
| Always read `P-Called-Party-ID` first | Not built. It would change the routing of existing trunks that pass the header on. |
| A pattern for any header | Not built. It is a small language to check and to document, and we know of no third place. |
| A trunk's `called_number` names the header | Chosen. Only the operator knows what the carrier does. |

If the header is missing or has none of our numbers, the usual rule applies, so a wrong setting does not refuse calls. The header is read once, when the call is admitted.
The number is then a part of the stored call, and a takeover needs nothing more.

## The trial

`TestTheCalledNumberIsReadFromTheTrunksHeader` in `test/interop` has SIPp address the main number on a cluster of three. The direct number is in To, or in `P-Called-Party-ID` as a `tel:` URI with
dashes and a display name. baresip rings, the call's owner is killed, baresip answers and hears its echo, and the one record has the direct number as `to`.
No real carrier was tried.
