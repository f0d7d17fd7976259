# Calls between tenants, and hidden numbers

## One record, two views

A call to another tenant's number was missing from that tenant's records. Worse, a leg that the called tenant pays for, such as its forward to a mobile, was listed under the caller.

A second record for the called tenant would have been the simplest to query. It was rejected because each call gives exactly one record, and every sink, export and check relies on that.
So the record names the tenants that the call reached and the tenant of each leg, and the archive has a small second index. A listing for one tenant merges the two indexes, and
cuts each shared record down to that tenant's part before it leaves the member. A tenant's token never sees another tenant's extensions or forwards.

## A hidden number in the records

A caller's wish for privacy was honoured on the phone's display, and then defeated by the record, which the tenant can read. Keeping the number for operators only would have needed
a second form of every record in each sink. The record now says `anonymous`, and the number stays in the trace and in HEP, which only the operator has.

## Digits in traces

The first mask looked for `Signal=`, and so missed `application/dtmf`. Digits also travel in KPML, in ISUP, in binary `audio/telephone-event` bodies and in vendors' types. A list of
what to hide would stay incomplete, so the rule was turned round: four types of body are shown, and every byte of any other is hidden.

## Emergency prefixes

Taking any short number that ends in 911 would send a mistyped extension such as 2911 to the police. Taking only 9911 would miss 91911 and `*67911`. The rule lists what people dial by
habit, and lets a provisioned extension win.
