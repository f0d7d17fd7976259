# An import misreads the national zero of a number

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** An import stored `+39 (0)6 5550 0100` as +39655500100, and `+44 (020) 7946 0100` as +4402079460100, without a word. Calls to both numbers got 404. An emergency caller ID is changed in the same way.

**Cause.** `unpunctuated` in `provision/source/source.go` drops `(0)` for every country, also where the zero belongs to the number, and keeps any other zero. Routing knows both rules, and the import asks neither.

**Fix.** A 0 that is set off from the country code is dropped, in brackets or not, unless numbers of that country begin with one. Routing and the import share that list. A national number such as `(0)20 7946 0100` keeps its 0.

**Cost.** Burkina Faso is new on the list, so its tenants dial their numbers whole.

**Test.** `TestTheNationalZeroIsDroppedOnlyWhereItIsNoPartOfTheNumber`. The script is `test/repro/operator-import-misreads-national-zero`.
