# A member that restarted in its process found its port taken

A model that ran the store's tests five times saw this once.

## How it showed

`TestALaggardGetsASnapshotAndAllRestartFromTheirs` failed with "address already in use".

## Cause

Other tests were starting processes then, and a child shares every socket from its fork to its exec. That fits, but was not caught in the act. A node starts children too, and restarts its member within the process.

## Fix

A member shuts its listening sockets down before it closes them, which frees the port whoever shares them.

## Tests

`TestAPortIsFreeThoughAChildSharesItsSocket`.

## Cost

None.
