package cluster

import (
	"fmt"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/store"
)

// A level is raised in three steps. The floor shuts older builds out, then the ledger takes the level, and only then
// does the view show it.

const (
	levelKey = Prefix + "level"
	// floorKey stops fcf2955 too, which knows no levels: it takes the entry for a server's, cannot read the value, and
	// ends with the key in its message.
	floorKey = serverPrefix + "(the upgrade is finished, so install the newer Stayline on this node)"
)

// TooOldError ends a node whose build does not know the cluster's level.
type TooOldError struct{ Floor level.Level }

func (e TooOldError) Error() string {
	return fmt.Sprintf("the cluster is at level %d, and this build knows only up to %d; install the newer Stayline on this node", e.Floor, level.Highest)
}

// BadInput says that a restart does not mend it.
func (TooOldError) BadInput() bool { return true }

// RaiseFloor returns the write that shuts out every build which does not know a level. It fails if a node has joined
// since the view.
func (v *View) RaiseFloor(to level.Level) store.Txn {
	return store.Txn{
		If:   []store.Cond{{Key: floorKey, Rev: v.floorRev}, {Key: lastKey, Rev: v.lastRev}, {Key: MembersKey, Rev: v.membersRev}},
		Then: []store.Op{floorOp(to)},
	}
}

// RaiseLevel returns the write that lets the nodes use the floor's level.
func (v *View) RaiseLevel() store.Txn {
	return store.Txn{If: []store.Cond{{Key: floorKey, Rev: v.floorRev}}, Then: []store.Op{levelOp(v.Floor)}}
}

// StartAt returns what gives a new cluster its level.
func StartAt(l level.Level) []store.Op { return []store.Op{floorOp(l), levelOp(l)} }

func levelOp(l level.Level) store.Op { return store.Op{Key: levelKey, Value: codec.Encode(l)} }

// floorOp stores the level as the number of a format.
func floorOp(l level.Level) store.Op {
	return store.Op{Key: floorKey, Value: []byte{codec.Version + byte(l)}}
}

func (v *View) applyFloor(entry store.Entry) error {
	if len(entry.Value) != 1 {
		return fmt.Errorf("a floor of %d bytes", len(entry.Value))
	}
	if v.Floor, v.floorRev = level.Level(entry.Value[0]-codec.Version), entry.Rev; v.Floor > level.Highest {
		return TooOldError{v.Floor}
	}
	return nil
}
