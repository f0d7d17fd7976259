# A hidden number was shown in three ways

**Found by** a model that tested calls and had written none of the code.

**How it showed.** A feature server called out for an extension with `withhold`. A carrier gave the hidden number as the caller's name. A Diversion had a quoted `privacy="off"` beside `Privacy: history`. Also, a transfer to `*67` and a number got 404.

**Cause.** The setting was read only for a phone's own calls, any name was kept, only one spelling of the parameter was removed, and a REFER's target was not checked for the code.

**Fix.** The setting holds for a feature server too. A name that has the number, or as many digits as one, is hidden with it. Every `privacy` parameter is read and replaced. A transfer takes the code, and hides the transferee.

**Test.** `TestFeatureServerHidesAnExtensionThatWithholds`, `TestCarriersHiddenNumbersReachNoPhone` and `TestTransferCanWithholdTheNumber`. The script is `test/repro/calls-withheld-number-shown`.

**Cost.** None.
