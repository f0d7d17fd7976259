# A server took another member's own address

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-own-address-of-another-member` shows it.

## How it showed

A slip in `addresses.own` put a running member out of service.

## Cause

The file's check compared `own` only with the node's own endpoint.

## Fix

The check covers every member in the file. At its start a node also compares its addresses with the present members and live servers, and its endpoint with the addresses that move, and stops with status 2 at a clash.

## Tests

`TestMistakesNameTheLineAndTheFix` and `TestOneNameAndOneAddressBelongToOneMachine`.

## Cost

None.
