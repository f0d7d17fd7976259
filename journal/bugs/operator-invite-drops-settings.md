# An invitation left out settings

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-invite-drops-settings` shows it.

## How it showed

An invited machine had neither `max_calls` nor `kernel_gate`.

## Cause

The invitation copied a list of settings, which had not kept up.

## Fix

It copies everything, and then clears what is each machine's own.

That broke a script which appended `kernel_gate: optional` after `join`, as users of the last release had to, since the setting was then there twice. A node's file may now repeat a plain setting with the same value.

## Tests

`TestExtendFollowsTheCluster` and `TestASettingMayBeAppendedAgainWithTheSameValue`.

## Cost

None.
