# The runbook's replacement of a member stopped at `doctor`

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-runbook-replacement-fails-doctor` shows it.

## How it showed

In a cluster that had grown from one founder, the new file had no member left. After an earlier replacement, `doctor` blamed the firewall for an address that no member had.

## Cause

The runbook took a live node's `members` for the present list, and so did `doctor` on a node that did not run.

## Fix

The runbook says to copy what `members list` shows. `doctor` asks any node for the present members. A file that names no member cannot find its cluster, so the script's first case follows the new step.

## Tests

`TestOneNameAndOneAddressBelongToOneMachine`.

## Cost

`doctor` can take up to 5 s longer while no node answers.
