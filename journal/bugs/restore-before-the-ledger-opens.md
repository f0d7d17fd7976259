# `restore` just after founding failed

A model that ran the scripts of other bugs saw this once.

## How it showed

`restore` said that the ledger was not open yet.

## Cause

The API answers before the members have opened a new ledger, and a command outside a session returned that refusal.

## Fix

`ledger.Do` waits until the ledger is open, for as long as its caller does.

## Tests

`TestALoneCommandWaitsUntilTheLedgerIsOpen`.

## Cost

None.
