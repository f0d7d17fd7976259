# A long extension could be deleted while a number rang it

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** A phone with an extension of seven digits or more can be deleted while a number rings it, and the number's calls then go out to a carrier.

**Cause.** directory.Destination.target (references.go) takes any 7 digits for an outside number, even while the tenant has that extension.

**Fix.** An extension cannot be deleted while anything names it, also if its digits would then be read as a public or an emergency number.

**Test.** `TestAnExtensionThatCouldBeANumberIsNotDeletedWhileNamed` and `TestDeletingAnExtensionNeverSendsItsCallsToAnEmergencyNumber`. The script is `test/repro/operator-long-extension-deleted-while-named`.
