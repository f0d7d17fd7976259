# A moved number stays a caller ID of its former tenant

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** A tenant gave a phone one of its numbers as caller ID. `import numbers --move-numbers` gave that number to another tenant without a warning. The phone then showed it to 911, and the call back rang the other tenant.

**Cause.** `provision/directory` checks a caller ID only as a tenant sets it. It does not count as a reference to the number, and `callback.go` warns of nothing.

**Fix.** A change that takes a number from a tenant is refused while the tenant or one of its phones shows that number. That covers a move, a deletion and pruning, so deleting the number first and giving it away later is covered too.
The other rule, to refuse giving a tenant a number that another shows, was not taken: an operator may share a caller ID on purpose, and a backup of that must restore.
The script printed the refusal's several lines, which its runner took for trouble. It now quotes them on one.

**Test.** `test/repro/api-moved-number-stays-callers-id`, and `TestATenantCannotLoseANumberThatItShows`, which failed before the fix.

**Cost.** A program that deletes or moves such a number must change the caller ID first, or in the same change. `TestANumberMovesBetweenTenants` did just that, and now changes it first.
