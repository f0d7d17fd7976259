package ledger

import (
	"strings"

	"github.com/tidwall/btree"

	"stayline/internal/base/ident"
)

// Note is a small value that the ledger keeps without reading it: a subscription, a hold or a message.
type Note struct {
	Key   string
	Value []byte
}

func (n *Note) code(c *coder) {
	text(c, &n.Key)
	blob(c, &n.Value)
}

// noteFrame is part of a snapshot.
type noteFrame []Note

func (f *noteFrame) code(c *coder) { structs(c, (*[]Note)(f)) }

func writeNotes(out *frameWriter, notes *btree.Map[string, []byte]) {
	var frame noteFrame
	notes.Scan(func(key string, value []byte) bool {
		if frame = append(frame, Note{key, value}); len(frame) == recordsPerFrame {
			out.write(&frame)
			frame = frame[:0]
		}
		return true
	})
	if out.write(&frame); len(frame) > 0 {
		out.write(new(noteFrame))
	}
}

func readNotes(in *frameReader, notes *btree.Map[string, []byte]) {
	for more := true; more; {
		var frame noteFrame
		in.read(&frame)
		for _, note := range frame {
			notes.Load(note.Key, note.Value)
		}
		more = len(frame) > 0
	}
}

// PutNote stores a note, or deletes it if it has no value.
type PutNote struct {
	// Under, if it has an address, refuses the write once that has a later epoch.
	Under Hold
	Note  Note
}

func (p *PutNote) code(c *coder) {
	p.Under.code(c)
	p.Note.code(c)
}

// Noted answers a PutNote.
type Noted struct{ Superseded bool }

func (n *Noted) code(c *coder) { c.flag(&n.Superseded) }

func (p *PutNote) apply(s *State, _ ident.Incarnation) Noted {
	if p.Under.Address.IsValid() {
		a := s.address(p.Under.Address)
		if a.heldSince = max(a.heldSince, p.Under.Since); p.Under.Since < a.heldSince {
			return Noted{Superseded: true}
		}
	}
	s.putNote(p.Note.Key, p.Note.Value)
	return Noted{}
}

func (s *State) note(key string) []byte {
	value, _ := s.notes.Get(key)
	return value
}

func (s *State) putNote(key string, value []byte) {
	if len(value) == 0 {
		s.notes.Delete(key)
	} else {
		s.notes.Set(key, value)
	}
}

// ListNotes asks for up to Limit of the notes whose keys begin with Prefix, in order from the key From.
type ListNotes struct {
	Prefix, From string
	Limit        int
}

func (q *ListNotes) code(c *coder) {
	text(c, &q.Prefix)
	text(c, &q.From)
	number(c, &q.Limit)
}

// NotePage answers ListNotes.
type NotePage struct {
	Notes []Note
	Next  string // The From of the next page, if there is one.
}

func (p *NotePage) code(c *coder) {
	structs(c, &p.Notes)
	text(c, &p.Next)
}

func (q *ListNotes) answer(s *State) (page NotePage) {
	s.notes.Ascend(max(q.Prefix, q.From), func(key string, value []byte) bool {
		switch {
		case !strings.HasPrefix(key, q.Prefix):
			return false
		case len(page.Notes) == q.Limit:
			page.Next = key
			return false
		}
		page.Notes = append(page.Notes, Note{key, value})
		return true
	})
	return page
}
