# A machine that this build set up could not be rolled back

A model that tested the earlier fixes of the store and had written none of them found this. `test/repro/operator-rollback-refuses-config` shows it.

## How it showed

The earlier build stopped with status 2 at `found_once`.

## Cause

`init` and `join` wrote a new setting, and every build refuses one that it does not know.

## Fix

The setting and the order are gone. A member notes each log's seats in the folder `seats` beside its secret once it votes (`seatbook.go`). A founding is refused only if such a note exists, and either shows a voter that is no founder or has the mark that `init` and `join` leave. `node.yaml` is as the earlier build wrote it, and nothing is in `data_dir` before the first start.

## Tests

`TestAnInvitationMakesEachMachineItsNode`.

## Cost

The service may write to `/etc/stayline/seats`.
