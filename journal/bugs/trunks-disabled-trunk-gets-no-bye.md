# A live call on a disabled trunk got no BYE over TCP

**Found by** a model that tested trunks and had written none of the code.

**How it showed.** Once the carrier had closed its connection, a key got 500 and no BYE was sent.

**Cause.** A disabled trunk is not registered and has no problem, which is also how one looks that is moving. So calls waited for it for ever.

**Fix.** Only a trunk in service counts as registering.

**Test.** `TestADisabledTrunkHasItsFlowsAndIsRegisteredOnlyForACallBack`. The script is `test/repro/trunks-disabled-trunk-gets-no-bye`.
