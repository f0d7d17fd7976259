# A speed dial showed the number of a hidden caller

**Found by** a model that tested calls and had written none of their code.

**How it showed.** A phone with `withhold: true` dialled an extension that forwards to another tenant. That tenant's phone got an anonymous From, and the caller's number in `Diversion`.

**Cause.** A forward was private only if the forwarding phone withheld its own number.

**Fix.** When a tenant's phone or feature server is hidden, every forward by that tenant is private too. That includes one by a public number.

**Not done.** Hiding only a number that equals the caller's would still name the company by another of its numbers.

**Test.** `TestHiddenCallerIsNotShownByAForwardOfItsOwnTenant`, and `test/repro/calls-speed-dial-shows-hidden-number`.

**Cost.** Another tenant does not learn which colleague of a hidden caller forwarded the call. A carrier still does, with `privacy=full`.
