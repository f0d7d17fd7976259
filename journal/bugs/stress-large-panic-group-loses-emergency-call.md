# A panic group with a large staff missed the emergency service

**Fixed.**

**Who found it.** A model that tested large calls and had written none of it.

**How it showed.** Beside 130 extensions no trunk was dialled, and beside 270 devices the second trunk was not.

**Cause.** The limits of 128 branches and 250 legs did not exempt an emergency number. A third limit was hidden behind them: `routing.IsEmergency` gave up after 32 destinations, so such a group also lost its exemption from overload.

**Fix.** Past the limit of branches, each target that leads to an emergency number still gets one. Its legs are not limited. `IsEmergency` follows each destination once, which bounds its work without a number.

**Test.** `TestAPanicGroupOfAnySizeTriesEveryEmergencyTrunk`.

**Cost.** For a call to a large group, `IsEmergency` looks up every member, where it looked up 32.

**What we guessed wrongly.** The two exemptions that the script names were not enough. The test stayed red until the third limit was found.
