package ledger

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/store"
)

// Call is a live call. The ledger reads none of its three encoded parts.
type Call struct {
	ID    ident.CallID
	Owner ident.Incarnation
	Epoch ident.Epoch
	// Serial is that of the call's last save or claim. The next one must name it.
	Serial ident.Serial
	// Seen is the revision of the root store that the owner had seen by then.
	Seen store.Revision
	// Via is the service address whose holder takes the call if its owner is lost.
	Via netip.Addr
	// Offered says that the call is being handed over, so another server may claim it while its owner lives.
	Offered bool
	// LastAlive is set from a claim until the next save: when the last owner that ran the call was known to work.
	LastAlive time.Time
	// OpenSince is when the call began, and zero once it has its record.
	OpenSince time.Time
	// Uses names a limited tenant or trunk once for each time that the call counts against it.
	Uses []string
	// Absorbed are the calls from which it has taken a leg.
	Absorbed []ident.CallID

	Summary, Audio []byte
	Value          []byte // Left out of lists.
}

func (call *Call) code(c *coder) {
	text(c, &call.ID)
	number(c, &call.Owner)
	number(c, &call.Epoch)
	number(c, &call.Serial)
	number(c, &call.Seen)
	addr(c, &call.Via)
	c.flag(&call.Offered)
	c.instant(&call.LastAlive)
	c.instant(&call.OpenSince)
	list(c, &call.Uses, text)
	list(c, &call.Absorbed, text)
	c.blobs(&call.Summary, &call.Audio, &call.Value)
}

// Write admits a call if its Serial is 0, and otherwise saves it. The ledger sets Owner and Epoch.
type Write struct {
	Call
	Record []byte // Stored in the same step, if there is one.
	// End keeps nothing of the call but its id, against a repeated INVITE.
	End bool
	// Patched says that Summary, Audio and Value are patches of the stored ones, as in codec.Patch.
	Patched bool
}

func (w *Write) code(c *coder) {
	w.Call.code(c)
	blob(c, &w.Record)
	c.flags(&w.End, &w.Patched)
}

// patch makes the write's parts whole. The call that it replaces may be nil.
func (w *Write) patch(was *Call) error {
	if was == nil {
		was = new(Call)
	}
	var errs [3]error
	w.Summary, errs[0] = codec.Patch(was.Summary, w.Summary)
	w.Audio, errs[1] = codec.Patch(was.Audio, w.Audio)
	w.Value, errs[2] = codec.Patch(was.Value, w.Value)
	return errors.Join(errs[:]...)
}

// Save applies all of its writes or none. Each is of another call.
type Save struct{ Writes []Write }

func (save *Save) code(c *coder) { structs(c, &save.Writes) }

// Since implements the level's guard.
func (save *Save) Since() level.Level {
	for i := range save.Writes {
		if save.Writes[i].Patched {
			return level.Five
		}
	}
	return level.Base
}

// Refusal says why a Save changed nothing.
type Refusal uint8

// The refusals.
const (
	Taken Refusal = iota + 1 // A call has changed hands or, if it was to be admitted, has or had an owner.
	Full                     // No call is admitted while too many records wait for the archives.
	Stale                    // A phone of an Admit has changed.
)

// Saved answers a Save.
type Saved struct {
	Refusal Refusal
	Serial  ident.Serial // Of each of the calls.
	// Counts has, for each write and each of its Uses, the uses in the whole cluster after the Save.
	Counts [][]int
}

func (saved *Saved) code(c *coder) {
	number(c, &saved.Refusal)
	number(c, &saved.Serial)
	list(c, &saved.Counts, func(c *coder, counts *[]int) { list(c, counts, number) })
}

func (save *Save) apply(s *State, by ident.Incarnation) Saved {
	if refusal := save.check(s, by); refusal != 0 {
		return Saved{Refusal: refusal}
	}
	return save.write(s, by)
}

func (save *Save) check(s *State, by ident.Incarnation) Refusal {
	for i := range save.Writes {
		if refusal := s.check(&save.Writes[i], by); refusal != 0 {
			return refusal
		}
	}
	return 0
}

func (save *Save) write(s *State, by ident.Incarnation) Saved {
	saved := Saved{Serial: s.next(), Counts: make([][]int, len(save.Writes))}
	for i := range save.Writes {
		s.write(&save.Writes[i], by, saved.Serial)
	}
	for i := range save.Writes {
		for _, scope := range save.Writes[i].Uses {
			saved.Counts[i] = append(saved.Counts[i], s.uses[scope])
		}
	}
	return saved
}

// check also makes a write that it accepts whole.
func (s *State) check(w *Write, by ident.Incarnation) Refusal {
	was := s.calls.get(w.ID)
	switch {
	case w.Serial != 0:
		if was == nil || was.Serial != w.Serial || was.Owner != by {
			return Taken
		}
	case was != nil || s.ended.has(w.ID):
		return Taken
	case s.records.bytes > maxPendingBytes:
		return Full
	}
	if w.Patched && w.patch(was) != nil {
		return Taken
	}
	return 0
}

func (s *State) write(w *Write, by ident.Incarnation, serial ident.Serial) {
	was, call := s.calls.get(w.ID), &w.Call
	if call.Owner, call.Epoch, call.Serial = by, 1, serial; was != nil {
		call.Epoch = was.Epoch
	}
	s.noteChange(call)
	if w.Record != nil {
		s.records.add(Record{s.next(), w.Record})
	}
	if was == nil || w.End {
		s.history.add(Change{Call: call.ID, Head: Head{by, call.Epoch, w.End}, Seen: s.seen})
	}
	if w.End {
		s.ended.add(call.ID, s.seconds)
		s.endHolds(w.ID)
		call = nil
	}
	s.replace(w.ID, was, call)
}

// noteChange is called for each call as it is about to be stored, and for one that leaves its owner as it was.
func (s *State) noteChange(call *Call) {
	s.seen = max(s.seen, call.Seen)
	if w := s.writer(call.Owner); !w.fenced {
		w.lastChange = s.serial
	}
}

// replace changes a call and every index of it in one step. Either version may be nil.
func (s *State) replace(id ident.CallID, was, call *Call) {
	s.calls.put(id, call)
	s.countUnrecorded(call, 1)
	s.countUnrecorded(was, -1)
	if was == nil || call == nil || was.Owner != call.Owner || was.Via != call.Via {
		s.refile(id, was, call)
	}
	if was != nil && call != nil && slices.Equal(was.Uses, call.Uses) && slices.Equal(was.Absorbed, call.Absorbed) {
		return
	}
	if was != nil {
		for _, scope := range was.Uses {
			if s.uses[scope]--; s.uses[scope] == 0 {
				delete(s.uses, scope)
			}
		}
		for _, from := range was.Absorbed {
			removeFrom(s.takers, from, id)
		}
	}
	if call != nil {
		for _, scope := range call.Uses {
			s.uses[scope]++
		}
		for _, from := range call.Absorbed {
			addTo(s.takers, from, id)
		}
	}
}

func (s *State) countUnrecorded(call *Call, change int) {
	if call == nil || call.OpenSince.IsZero() {
		return
	}
	if s.unrecorded[call.Owner] += change; s.unrecorded[call.Owner] == 0 {
		delete(s.unrecorded, call.Owner)
	}
}

func (s *State) refile(id ident.CallID, was, call *Call) {
	if was != nil {
		if removeFrom(s.owned[was.Owner], was.Via, id); len(s.owned[was.Owner]) == 0 {
			delete(s.owned, was.Owner)
		}
	}
	if call != nil {
		if s.owned[call.Owner] == nil {
			s.owned[call.Owner] = map[netip.Addr]set[ident.CallID]{}
		}
		addTo(s.owned[call.Owner], call.Via, id)
	}
}

func addTo[K, V comparable](index map[K]set[V], key K, value V) {
	if index[key] == nil {
		index[key] = set[V]{}
	}
	index[key][value] = struct{}{}
}

func removeFrom[K, V comparable](index map[K]set[V], key K, value V) {
	if delete(index[key], value); len(index[key]) == 0 {
		delete(index, key)
	}
}

// Claim takes a share of calls under their next epochs. Each bid is won or lost by itself.
type Claim struct {
	Seen store.Revision
	Bids []Bid
}

func (claim *Claim) code(c *coder) {
	number(c, &claim.Seen)
	structs(c, &claim.Bids)
}

// Bid wins a call that is still at Serial, if it is offered or the ledger has fenced its owner.
type Bid struct {
	ID     ident.CallID
	Serial ident.Serial
	// Via and LastAlive replace the call's.
	Via       netip.Addr
	LastAlive time.Time
}

func (b *Bid) code(c *coder) {
	text(c, &b.ID)
	number(c, &b.Serial)
	addr(c, &b.Via)
	c.instant(&b.LastAlive)
}

// Claimed answers a Claim.
type Claimed struct {
	Serial ident.Serial // Of each call that was won.
	// Values has the stored value for each bid that won, and nil for each that lost.
	Values [][]byte
}

func (claimed *Claimed) code(c *coder) {
	number(c, &claimed.Serial)
	list(c, &claimed.Values, blob)
}

func (claim *Claim) apply(s *State, by ident.Incarnation) Claimed {
	claimed := Claimed{Serial: s.next(), Values: make([][]byte, len(claim.Bids))}
	for i, bid := range claim.Bids {
		was := s.calls.get(bid.ID)
		if was == nil || !s.claimable(was, bid) {
			continue
		}
		call := new(*was)
		call.Owner, call.Epoch, call.Serial, call.Seen = by, was.Epoch+1, claimed.Serial, claim.Seen
		call.Via, call.LastAlive, call.Offered = bid.Via, bid.LastAlive, false
		s.noteChange(was)
		s.noteChange(call)
		s.history.add(Change{Call: call.ID, Head: Head{Owner: by, Epoch: call.Epoch}, Seen: s.seen})
		s.replace(call.ID, was, call)
		claimed.Values[i] = call.Value
	}
	return claimed
}

func (s *State) claimable(call *Call, bid Bid) bool {
	return call.Serial == bid.Serial && (call.Offered || s.writer(call.Owner).fenced)
}
