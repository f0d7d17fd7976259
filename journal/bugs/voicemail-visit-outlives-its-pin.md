# A visit to a mailbox went on after its PIN was replaced

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** Somebody who had logged in with a stolen PIN stayed in after the operator provisioned another, and could set a PIN of their own over it. A phone that was taken out of a group kept the group's mailbox too.

**Cause.** Only the login checked the permission.

**Fix.** Each step of a visit checks it. From level 3 a visit stores how often the PIN had been replaced. Storing the PIN's hash was rejected, since four digits are soon guessed from one. Resetting a PIN by `DELETE` alone still ends no visit.

**Test.** `TestAVisitEndsWithItsPermission`
