package ident

// Serial orders the changes of the ledger. It is not comparable with a revision of the root store.
type Serial int64
