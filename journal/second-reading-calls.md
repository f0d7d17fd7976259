# Second reading of changed tests and judges: calls, audio and bills

A model that had written none of the changes read the diffs from c33e5c9 to 9b11faf, and asked of each whether it is as strict as before. It ran no mutants. Tests in which only a signature or a stub changed, or to which cases were only added, are left out.

| Test or judge | Change | Verdict |
|---|---|---|
| `sim/bills.go`, `knownUntil` | An end that muted under 2 s before a BYE whose first copy was lost may be billed only until it muted. | **Weaker**, by up to 2 s. The [reason](bugs/bills-after-two-faults.md) is an end that ignores OPTIONS, but the excuse covers every end. |
| `sim/relay.go`, `servedAt` | Audio counts as known only after 600 ms of unbroken service. | **Weaker**, with good reason: a shorter spell may save nothing. |
| `sim/stories.go`, failed transfer | The transferor may be rung back, and that call must work. | **Weaker.** Any earlier fault in the run allows it, however long ago. Calm runs are as strict as before. |
| `TestTransferorWhoseByeCrossedTheFailureIsRungBack` | With a subscription, the late BYE comes at 520 ms. Its first form had 1 s. | **Weaker**, as the rule changed. `TestTransferorWhoKnowsOfTheFailureEndsTheCall` holds the other side at 600 ms. |
| `call/office_test.go` | Pick-up is matched by the product's `Search.Matches`. | The assertions are the same, but the model is no longer independent. |
| `calltest/session.go` | A key had to change with the anchor, and now must not change in a dialog. | Another rule, as strict. That no keystream repeats after a move now rests on the next test. |
| `TestNoKeystreamIsUsedTwice` | Moved to `holders_test.go`, with old holders and late grants. | Stricter |
| `secure_test.go` | Two SSRCs in place of 256; an end may miss nearly a whole rollover. | Stricter |
| `sim/sim.go`, `foreseen` | One story may cause one logged error. | As strict elsewhere |
| `sim/sequence.go` | OPTIONS after BYE is no longer excused. | Stricter |
| `sim/relay.go`, forwarding | Follows `PeerOnward`, `Holds` and `Unsaved`. | A change of the model, with no new excuse |
| `tellUnbilled` | Two new stories are not judged on their records. | No old test uses it. Their bills are unchecked. |
| `lab/judge` | A wrong bill fails the run, where it was only a missed goal. | Stricter |
| `routing_test.go` | `49301234567` from North America gets `not_found`, and a new row keeps `barred` for `011 49…`. | As strict |
| `format1_test.go` | `Holds` is checked, and then left out of the comparison. | As strict |
| `call/world_test.go` | Uses are counted only when the call asks, as in the real store. | As strict |
| `owner/claim_test.go` | Counts only claims, since unreadable calls are now saved too. | As strict about claims |
| `relay/audio_test.go` | The port is reused three times. | Stricter |
