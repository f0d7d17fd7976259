# A transfer can show where another tenant forwards its calls

**Open.**

**Found by** a model that tested the fixes of transfers and had written none of them.

**How it shows.** A phone calls another tenant by a speed dial, and that tenant forwards to a third. When the phone transfers the call, its colleague is shown the third tenant's caller ID.

**Cause.** A transfer shows the number that its tenant had dialled in place of the party's own. `aliasOf` finds that number in the record, which here has only the speed dial's extension.
The tester saw the like once each after an attended transfer, and after another tenant had passed the call on with its number withheld.

**What was tried.** No fix was built. The record's first reached number would serve here, but after a further transfer it belongs to another party. Each leg would have to store what every other tenant has been shown of it.

**Test.** `test/repro/calls-speed-dial-transfer-shows-third-tenant`.
