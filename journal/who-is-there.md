# Showing who is there after a transfer

**Problem.** An identity was given only in a leg's first INVITE, so an attended transfer's target went on showing the transferor. And what a tenant may be shown of another's party was worked out from the record, which [missed speed dials and earlier transfers](bugs/calls-speed-dial-transfer-shows-third-tenant.md).

**What a tenant knows.** Each leg stores the number that its tenant dialled or was shown, when it is connected to another tenant's. A transfer hands that on. Calls within one tenant store nothing.
Reading the record's first reached number instead needs no field, but names the wrong party after a transfer that failed. A call that was stored without the field falls back on the record, and shows an anonymous caller where that does not tell.

**How a phone is told.**

| Option | Result |
|---|---|
| A new From (RFC 4916) | Only for phones that announce `from-change`. |
| Always a re-INVITE | Every phone takes it, but it can cross the phone's own, and some restart their audio. |
| An UPDATE without SDP, and a re-INVITE if that is refused or unanswered for 1 s | Chosen. Trying it spares storing each phone's `Allow`. |

Both carry `P-Asserted-Identity` and `Remote-Party-ID`. An heir repeats only the UPDATE, so that a takeover costs no further re-INVITE. Carriers are told nothing, and neither is a phone that another tenant transfers.

**Cost.** One UPDATE for each phone in a transfer or a pickup, and a re-INVITE more for a phone without UPDATE.

**Tests.** `internal/call/connected_test.go`, and `test/repro/calls-transfer-target-not-told-caller`.
