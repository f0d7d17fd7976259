package ledger

import (
	"slices"
	"strings"

	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
)

// holderPrefix begins the key of the note that has a holder.
const holderPrefix = "holder/"

// holder is what the ledger keeps for a call that has made a transaction, until that call ends. A call that has made
// none has none.
type holder struct {
	id     ident.CallID
	holds  []string
	number uint32 // Of its last transaction.
	result notes.Result
}

func (h *holder) code(c *coder) {
	list(c, &h.holds, text)
	number(c, &h.number)
	codeResult(c, &h.result)
}

func (s *State) holder(id ident.CallID) *holder {
	h := &holder{id: id}
	if stored := s.note(holderPrefix + string(id)); stored != nil {
		h.code(reader(stored))
	}
	return h
}

func (s *State) keepHolder(h *holder) {
	var c coder
	h.code(&c)
	s.putNote(holderPrefix+string(h.id), c.data)
	s.holders[h.id] = struct{}{}
}

func (s *State) mayHold(h *holder, name string) bool {
	return slices.Contains(h.holds, name) || s.note(notes.HoldKey(name)) == nil
}

// rehold gives up some names, and then takes one unless that is empty.
func (s *State) rehold(h *holder, release []string, take string) {
	h.holds = slices.DeleteFunc(h.holds, func(name string) bool {
		released := slices.Contains(release, name)
		if released {
			s.putNote(notes.HoldKey(name), nil)
		}
		return released
	})
	if take != "" && !slices.Contains(h.holds, take) {
		h.holds = append(h.holds, take)
		s.putNote(notes.HoldKey(take), []byte(h.id))
	}
}

// endHolds is called for every call that ends.
func (s *State) endHolds(id ident.CallID) {
	if _, has := s.holders[id]; !has {
		return
	}
	for _, name := range s.holder(id).holds {
		s.putNote(notes.HoldKey(name), nil)
	}
	s.putNote(holderPrefix+string(id), nil)
	delete(s.holders, id)
}

// indexHolders follows the restoring of the notes.
func (s *State) indexHolders() {
	s.notes.Ascend(holderPrefix, func(key string, _ []byte) bool {
		id, isHolder := strings.CutPrefix(key, holderPrefix)
		if isHolder {
			s.holders[ident.CallID(id)] = struct{}{}
		}
		return isHolder
	})
}
