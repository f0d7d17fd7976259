# Reading numbers

**Problem.** Numbers were read by their length alone. In Berlin 116117 became +4930116117. A British trunk's 442079460123 became +44442079460123, and 4155550123 on a trunk with the default format became a Swiss number.

| Option | Result |
|---|---|
| Take digits that begin with the country code for a whole number | Wrong in Italy, where mobiles begin with 39. |
| Leave alone whatever departs from the trunk's format | Safe, but the many carriers that leave out the plus would lose E.164 in their records. |
| Weigh both readings against the countries' numbering plans | Chosen, with the Go port of libphonenumber. Loading its tables took 5 ms and 2.5 MB at start-up. |

The tables age, so a number in the trunk's own format needs only the right length. Only a number that departs from the format must be in a known range, and it stays as it came if both readings are. A trunk without `country_code` may be anywhere, so its default is no ground for a guess.
A number with its plus, and any called number, costs no look at the tables: a called number is looked up among our own in both readings.
The first rule read 5215512345678, a Mexican mobile in a form that the tables have dropped, as a number in Bielefeld, since nearly any digits are assigned in Germany. So a national reading now needs the national prefix, or a trunk with that format (`test/repro/field-foreign-caller-taken-for-national`).

**Short numbers.** The tables' short numbers include codes for text messages, which can be local numbers too. So they are asked only about digits that begin with 1. Refusing all of those would have broken Stockholm's local numbers.
Sending every short number out by default would pass the bar on premium numbers, and send mistyped extensions to a carrier. Only the free helplines go without a route of their own.
Once a prefix could lack its plus, a mistaken `1` for `+1` was accepted, and every outside call got 404. Refusing every country code would refuse 211 too, so only a tenant's own is refused (`test/repro/operator-route-without-plus-accepted`). A longer slip, such as `1212`, [is refused too](bugs/longer-prefix-without-plus-accepted.md).

**Tests.** `internal/call/routing/numbers_test.go`, which also reads an example of every country back through each format.
