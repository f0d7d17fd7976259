package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
)

// Commit is a Save with transactions on holds and notes. A Save that is refused takes them all with it.
type Commit struct {
	Save Save
	// Txns has one for each write, in order. Any more belong to no call, and so can hold nothing. Each applies or fails by itself.
	Txns []notes.Txn
}

// Since implements the level's guard.
func (commit *Commit) Since() level.Level { return max(level.Two, commit.Save.Since()) }

func (commit *Commit) code(c *coder) {
	commit.Save.code(c)
	list(c, &commit.Txns, codeTxn)
}

func codeTxn(c *coder, txn *notes.Txn) {
	number(c, &txn.Number)
	list(c, &txn.If, func(c *coder, condition *notes.Condition) {
		text(c, &condition.Key)
		number(c, &condition.Test)
		blob(c, &condition.Value)
		number(c, &condition.N)
	})
	list(c, &txn.Hold, text)
	list(c, &txn.Release, text)
	list(c, &txn.Put, codeNote)
	list(c, &txn.Add, func(c *coder, addend *notes.Addend) {
		text(c, &addend.Key)
		number(c, &addend.N)
	})
}

func codeNote(c *coder, note *notes.Note) { (*Note)(note).code(c) }

func codeResult(c *coder, result *notes.Result) {
	c.flag(&result.Done)
	text(c, &result.Held)
	text(c, &result.Failed)
}

// Committed answers a Commit.
type Committed struct {
	Saved   Saved
	Results []notes.Result // One for each transaction, unless the Save was refused.
}

func (committed *Committed) code(c *coder) {
	committed.Saved.code(c)
	list(c, &committed.Results, codeResult)
}

func (commit *Commit) apply(s *State, by ident.Incarnation) Committed {
	writes := commit.Save.Writes
	if refusal := commit.Save.check(s, by); refusal != 0 {
		return Committed{Saved: Saved{Refusal: refusal}}
	}
	results := make([]notes.Result, len(commit.Txns))
	for i := range commit.Txns {
		if i < len(writes) {
			results[i] = s.transactOnce(&commit.Txns[i], writes[i].ID)
		} else {
			results[i] = s.transact(&commit.Txns[i], nil)
		}
	}
	return Committed{commit.Save.write(s, by), results}
}

// transactOnce applies a call's transaction, unless it is the last one again.
func (s *State) transactOnce(txn *notes.Txn, id ident.CallID) notes.Result {
	if txn.Number == 0 {
		return notes.Result{}
	}
	h := s.holder(id)
	if txn.Number != h.number {
		h.number, h.result = txn.Number, s.transact(txn, h)
		s.keepHolder(h)
	}
	return h.result
}

func (s *State) transact(txn *notes.Txn, h *holder) (result notes.Result) {
	for _, condition := range txn.If {
		if !s.satisfies(condition, h) {
			return notes.Result{Failed: condition.Key}
		}
	}
	if len(txn.Hold) > 0 {
		free := slices.IndexFunc(txn.Hold, func(name string) bool { return h != nil && s.mayHold(h, name) })
		if free < 0 {
			return notes.Result{}
		}
		result.Held = s.giveTurn(txn.Hold[free])
	}
	if h != nil {
		s.rehold(h, txn.Release, append(txn.Taken(), result.Held))
	}
	for _, note := range txn.Put {
		s.put(note)
	}
	for _, addend := range txn.Add {
		var value []byte
		if n := notes.Count(s.note(addend.Key)) + addend.N; n > 0 {
			value = binary.AppendVarint(nil, n)
		}
		s.putNote(addend.Key, value)
	}
	result.Done = true
	return result
}

func (s *State) satisfies(condition notes.Condition, h *holder) bool {
	switch value := s.note(condition.Key); condition.Test {
	case notes.Equals:
		return bytes.Equal(value, condition.Value)
	case notes.Begins:
		return value != nil && bytes.HasPrefix(value, condition.Value)
	case notes.Below:
		return notes.Count(value) < condition.N
	case notes.Fewer:
		return int64(s.count(notes.Under(condition.Key))) < condition.N
	case notes.Takes:
		return h != nil && s.mayHold(h, condition.Key) && s.uses[condition.Key] == 0
	}
	return false
}

// FindNotes asks for notes and holds.
type FindNotes notes.Query

// Since implements the level's guard.
func (*FindNotes) Since() level.Level { return level.Two }

func (q *FindNotes) code(c *coder) {
	text(c, &q.Prefix)
	text(c, &q.From)
	number(c, &q.Limit)
	c.flag(&q.Exact)
	blob(c, &q.Begins)
}

// FoundNotes answers FindNotes.
type FoundNotes notes.Page

func (found *FoundNotes) code(c *coder) {
	list(c, &found.Notes, codeNote)
	text(c, &found.Next)
}

func (q *FindNotes) answer(s *State) (found FoundNotes) {
	s.notes.Ascend(max(q.Prefix, q.From), func(key string, value []byte) bool {
		switch {
		case !strings.HasPrefix(key, q.Prefix) || q.Exact && key != q.Prefix:
			return false
		case len(found.Notes) == q.Limit:
			found.Next = key
			return false
		case bytes.HasPrefix(value, q.Begins):
			found.Notes = append(found.Notes, notes.Note{Key: key, Value: value})
		}
		return true
	})
	return found
}
