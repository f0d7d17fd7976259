package keeper

import (
	"context"
	"maps"
	"slices"
	"strings"

	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

// The bucket has the only copy of a file, and a ledger that has gone back does not name the later ones. So an object is
// deleted only if this ledger has named it, and names it no longer. From level 3 a note says so. Below that the leader
// goes by what it has seen while it leads.

const notesAtOnce = 500

func (m *mover) noting() bool { return m.reached(level.Three) }

// readOwn returns what the ledger names, once all of that is in own.
func (m *mover) readOwn(ctx context.Context) (named, error) {
	noted := map[string]bool{}
	for note, err := range ledger.EachNote(ctx, m.Copy, sounds.ObjectPrefix) { // First, since a file is named before it is noted.
		if err != nil {
			return named{}, err
		}
		noted[strings.TrimPrefix(note.Key, sounds.ObjectPrefix)] = true
	}
	wanted, err := m.readNamed(ctx, m.folder)
	if err != nil {
		return wanted, err
	}
	if m.unnoted == nil {
		m.unnoted = map[string]bool{}
	}
	for name := range wanted.files {
		if !noted[name] {
			m.unnoted[name] = true
		}
	}
	maps.Copy(noted, m.unnoted)
	if m.own = noted; !m.noting() {
		return wanted, nil
	}
	var fresh []notes.Note
	for name := range m.unnoted {
		fresh = append(fresh, notes.Note{Key: sounds.ObjectPrefix + name, Value: []byte{1}})
	}
	for batch := range slices.Chunk(fresh, notesAtOnce) {
		if err := m.commit(ctx, []notes.Txn{{Put: batch}}); err != nil {
			return wanted, err
		}
	}
	m.unnoted = nil
	return wanted, nil
}

// disown returns what follows the deletion of an object.
func (m *mover) disown(name string) []notes.Txn {
	delete(m.unnoted, name)
	if delete(m.own, name); !m.noting() {
		return nil
	}
	return []notes.Txn{{If: []notes.Condition{notes.Absent(sounds.FilePrefix + name)}, Put: []notes.Note{{Key: sounds.ObjectPrefix + name}}}}
}
