package cluster

import (
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/store"
)

// Join returns a new incarnation of a server and the write that makes it. The write also fences the node's
// earlier incarnations, so that a restart too quick to look dead still loses what it owned.
func (v *View) Join(server Server) (Server, store.Txn) {
	server.Incarnation = v.Last + 1
	txn := store.Txn{
		If: []store.Cond{{Key: lastKey, Rev: v.lastRev}},
		Then: []store.Op{
			{Key: lastKey, Value: codec.Encode(server.Incarnation)},
			{Key: server.Key(), Value: codec.Encode(level.Trim(v.Level, server))},
			{Key: store.WriterKey(server.Incarnation)},
		},
		Urgent: true,
	}
	if slices.Contains(v.gone, server.Name) {
		txn.Then = append(txn.Then, store.Op{Key: gonePrefix + string(server.Name), Delete: true})
	}
	for _, earlier := range v.SortedServers() {
		if earlier.Name == server.Name && !earlier.Fenced {
			earlier.Heirs = v.firstStandbys(earlier.Incarnation)
			fence := Fence(earlier)
			txn.If, txn.Then = append(txn.If, fence.If...), append(txn.Then, fence.Then...)
		}
	}
	return server, txn
}

// FenceAll returns the write that fences every server. It also stores the last incarnation's number anew, in this build's
// format, so that no older build can read the view.
func (v *View) FenceAll() store.Txn {
	txn := store.Txn{If: []store.Cond{{Key: lastKey, Rev: v.lastRev}}, Then: []store.Op{{Key: lastKey, Value: codec.Encode(v.Last)}}}
	for _, server := range v.SortedServers() {
		fence := Fence(server)
		txn.If, txn.Then = append(txn.If, fence.If...), append(txn.Then, fence.Then...)
	}
	return txn
}

// ListFenced returns the write that lists incarnations as fenced, which the view does not have.
func (v *View) ListFenced(incarnations []ident.Incarnation) store.Txn {
	last := max(v.Last, slices.Max(incarnations))
	txn := store.Txn{If: []store.Cond{{Key: lastKey, Rev: v.lastRev}}, Then: []store.Op{{Key: lastKey, Value: codec.Encode(last)}}}
	for _, inc := range incarnations {
		fence := Fence(Server{Incarnation: inc})
		txn.If, txn.Then = append(txn.If, fence.If...), append(txn.Then, fence.Then...)
	}
	return txn
}

// Fence returns the write after which the store refuses the incarnation's writes and grantors its renewals.
func Fence(server Server) store.Txn {
	server.Fenced = true
	txn := Update(server)
	txn.Then = append(txn.Then, store.Op{Key: store.WriterKey(server.Incarnation), Delete: true})
	return txn
}

// Update returns the write that replaces a server's entry, if it has not changed since it was read.
func Update(server Server) store.Txn {
	return store.Txn{
		If:     []store.Cond{{Key: server.Key(), Rev: server.Rev}},
		Then:   []store.Op{{Key: server.Key(), Value: codec.Encode(server)}},
		Urgent: true,
	}
}
