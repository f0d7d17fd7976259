# A closed group took the call from open members

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A closed group inside a ring group sends the call to its voicemail, which takes it from the members that are open.

**Cause.** hunt/hunt.go open applies Target.At to a member too, and tryNext follows the resulting Forward although the branch is Grouped.

**Fix.** Inside a group, a member that is closed counts as unreachable.

**Test.** `TestClosedMemberDoesNotTakeTheCallFromItsGroup`. The script is `test/repro/calls-closed-group-takes-the-call`.
