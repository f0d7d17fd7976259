# `doctor` passed a node that could not start

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-doctor-passes-node-cannot-start` shows it.

## How it showed

A short webhook secret, a wrong PostgreSQL URL and a `tls_ca` without a certificate all passed. So did a hook and a `records.db` that only root could use.

## Cause

`doctor` only opened the files, and looked for the hook as root.

## Fix

It runs the node's own readers on them, and checks the hook and the member's data as the node's user. `serve` makes the same check of contents first and exits with 2, so systemd does not restart it every second.

## Tests

`TestWhatKeepsANodeFromStartingFails`.

## Cost

None.
