# An emergency call was refused while its trunk moved to a new address

**Found by** a model that checked its record of requests against the promises and had written none of the code.

**How it showed.** With fixed addresses, 911 got 503 just after the trunk's server had stopped, while an ordinary call waited a second and was connected.

**Cause.** An emergency call leaves at once, even from an address that the carrier does not know yet. The wait for a moving trunk, and the last try after it, left emergency calls out.

**Fix.** They get that wait too. An attempt does not count as a try of its host if it was made while the trunk moved, or if it got 403 from an address that the trunk has since left. The second rule holds for any call.

**Test.** `TestEmergencyCallIsTriedAgainOnceItsTrunkHasRegistered`. The script is `test/repro/trunks-emergency-refused-while-trunk-moves`.

**Cost.** A refusal can take 4 s longer while a trunk moves.
