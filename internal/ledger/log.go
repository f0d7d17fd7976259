package ledger

import (
	"encoding/binary"

	"stayline/internal/ledger/notes"
)

// put stores a transaction's note, or adds it to its log.
func (s *State) put(note notes.Note) {
	log, appends := note.Appends()
	if !appends {
		s.putNote(note.Key, note.Value)
	} else if last := notes.Count(s.note(log.Head())); last > 0 {
		s.putNote(log.Head(), binary.AppendVarint(nil, last+1))
		s.putNote(log.Entry(last+1), note.Value)
		s.putNote(log.Entry(last+1-notes.LogLength), nil)
	}
}
