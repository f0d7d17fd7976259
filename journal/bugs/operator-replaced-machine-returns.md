# A replaced machine that returned fenced its replacement

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-replaced-machine-returns` shows it.

## How it showed

The two fenced each other about 45 times in 30 s.

## Cause

That of [two invitations with one name](operator-two-invitations-one-name.md).

## Fix

The same. A node whose name is listed as a member at another endpoint also stops with status 2, even while that member is down.

## Tests

`TestOneNameAndOneAddressBelongToOneMachine`.

## Cost

A member's replacement that is started before `members remove` has to be started again afterwards. An old server that was no member and returns while its replacement is down gets the name, and the replacement is then the one that is refused.
