# A trunk with the national format misdialled outside North America and Europe

**Fixed.**

**How it showed.** An Australian carrier was sent `01800…` for a freephone number, and `001212…` for New York.

**Cause.** Every number at home got `0`, and every other `00`.

**Fix.** Numbers are written as libphonenumber's tables say that the trunk's country dials them, and what is written just so is read back by the same tables. Where a country has no common international prefix, as in Brazil, the plus stays. A number at home that would begin with any international prefix of the country is sent to no such trunk. Without that, `+7 10 44…` would now pass the bar as `810 44…`.

**What failed.** The library's national format, in version 1.8.1, writes Argentina's mobile `+54 9 11 2345 6789` as `09 15 2345 6789`. It is now asked only whether the prefix is needed. A number outside its ranges always gets the prefix, since it would otherwise be dialled as a local or a service's number. Tenants' defaults were left alone: they have settings, and their users' habits rest on them.

**Test.** `TestANationalTrunkGetsWhatItsCountryDials`, `TestNoNumberAtHomeIsDialledAsOneAbroad` and `TestEveryKindOfNumberIsDialledInItsOwnCountry`, which has the example of every kind in every region. The script is `test/repro/field-national-trunk-misdials`.
