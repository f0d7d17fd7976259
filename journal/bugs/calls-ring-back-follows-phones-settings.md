# The ring-back followed the transferor's forwards

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** After a failed transfer the caller is cut off, or sent elsewhere, if the transferor has do-not-disturb or a forward.

**Cause.** call/transfer.go `failed` routes the ring-back with routing.Dial, as a new call to the extension.

**Fix.** It rings the extension's devices, whatever its settings say of new calls.

**Test.** `TestRingBackPassesOverThePhonesSettings`. The script is `test/repro/calls-ring-back-follows-phones-settings`.
