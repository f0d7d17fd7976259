# A pickup sent to 911 passed require_encryption

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A phone with require_encryption picks up an ordinary call over UDP and plain RTP, by sending its Replaces to 911.

**Cause.** call/admit.go invited waives the encryption for target.Emergency, and then prefers the pickup to the target.

**Fix.** An INVITE that picks a call up is no emergency call, and that is now settled before the rules are applied.

**Test.** `TestOnlyARealEmergencyCallLiftsTheRules`. The script is `test/repro/calls-pickup-passes-required-encryption`.
