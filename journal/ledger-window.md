# The ledger's window between sites

The leader kept at most 2 MiB unapplied, and a commit between sites takes 50 to 100 ms. So the ledger took 20 to 30 MB a second [with its cores idle](where-the-time-goes.md).
`experiments/ledger-link/sites` shows it on one machine. The window now follows the round trip to a majority.
