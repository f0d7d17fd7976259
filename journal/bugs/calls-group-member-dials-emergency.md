# A group's member 112 called the emergency service

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** Every outside call to a ring group or number calls the emergency service, if it names an extension such as 112.

**Cause.** routing/target.go follow routes a provisioned destination with dial, which looks for an emergency number first, and directory's checks do not compare emergency numbers with extensions.

**Fix.** A provisioned destination is an extension or a group first. Only dialled digits are an emergency number first.

**Test.** `TestExtensionThatIsAnEmergencyNumberRingsWhenProvisioningNamesIt`. The script is `test/repro/calls-group-member-dials-emergency`.
