# An invitation left out settings

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-invite-drops-settings` shows it.

## How it showed

An invited machine had neither `max_calls` nor `kernel_gate`.

## Cause

The invitation copied a list of settings, which had not kept up.

## Fix

It copies everything, and then clears what is each machine's own.

## Tests

`TestExtendFollowsTheCluster`.

## Cost

None.
