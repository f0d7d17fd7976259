package ledger

import (
	"fmt"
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

// giveTurn makes a name that has a notes.Turn the last ticket of its line.
func (s *State) giveTurn(name string) string {
	if line, rest, is := strings.Cut(name, notes.Turn); is {
		return fmt.Sprintf("%s%0*x%s", line, notes.TurnLength, uint64(s.next()), rest)
	}
	return name
}

// rehold gives up some names, and then takes those that are not empty.
func (s *State) rehold(h *holder, release, take []string) {
	h.holds = slices.DeleteFunc(h.holds, func(name string) bool {
		released := slices.ContainsFunc(release, func(given string) bool {
			line, _, isTicket := strings.Cut(given, notes.Turn)
			return given == name || isTicket && strings.HasPrefix(name, line)
		})
		if released {
			s.putNote(notes.HoldKey(name), nil)
		}
		return released
	})
	for _, name := range take {
		if name != "" && !slices.Contains(h.holds, name) {
			h.holds = append(h.holds, name)
			s.putNote(notes.HoldKey(name), []byte(h.id))
		}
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
