package relay

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/priority"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/secure"
)

// An end's SRTP position is saved only every few minutes, and what came since must not be accepted again after a move. So
// the holder sends a note of each packet to the address's likely heir, and with several sites to a second witness, so that one is near and one far.
// In case those are lost with it, each note also goes as a sample to one of the other servers, which take turns.
//
// A new holder asks all servers for their notes. Unless it was a witness itself, the end's packets wait for a witness's answer.
const (
	// answerTime bounds that wait, for when no witness is left.
	answerTime = 20 * time.Millisecond
	// freshNote is the age up to which a note shows that this server was a witness to the last.
	freshNote = 2 * time.Second
	querySize = 16 // The asker's incarnation, and the end's name.
)

// pair names an address's witnesses. The second may be 0.
type pair [2]ident.Incarnation

// witnesses is where an address's notes go.
type witnesses struct {
	always [2]link.Peer
	inTurn []link.Peer
}

func (r *routes) witnesses(chosen pair) witnesses {
	all := witnesses{always: [2]link.Peer{r.peer(chosen[0]), r.peer(chosen[1])}}
	for _, inc := range slices.Sorted(maps.Keys(r.view.Servers)) {
		if other := r.peer(inc); other.Incarnation != 0 && inc != chosen[1] {
			all.inTurn = append(all.inTurn, other)
		}
	}
	// The last takes the heir's turn, so that the others have the same ones for all of this server's addresses.
	if i, last := slices.Index(all.inTurn, all.always[0]), len(all.inTurn)-1; i >= 0 {
		all.inTurn[i] = all.inTurn[last]
		all.inTurn = all.inTurn[:last]
	}
	return all
}

// chooseWitnesses runs at each sweep, since a takeover should not wait for it.
func (r *Relay) chooseWitnesses() {
	view, self := r.routes.Load().view, r.config.Incarnation
	others := slices.DeleteFunc(view.SortedServers(), func(s cluster.Server) bool { return s.Fenced || s.Incarnation == self })
	chosen := map[netip.Addr]pair{}
	if len(others) > 0 {
		here := view.Servers[self].Place
		next := func(role cluster.Role) cluster.Server { // Each server takes the one after it, which spreads the work.
			best := role.Best(here, others)
			return best[max(0, slices.IndexFunc(best, func(s cluster.Server) bool { return s.Incarnation > self }))]
		}
		var heirs []cluster.Heir
		if r.config.Heirs != nil {
			heirs = r.config.Heirs(view)
		}
		near, far := next(cluster.AsHeir), next(cluster.AsFarBackup)
		for ip := range view.Addresses {
			heir := near
			if i := slices.IndexFunc(heirs, func(h cluster.Heir) bool { return h.IP == ip }); i >= 0 {
				heir = view.Servers[heirs[i].To]
			}
			two := pair{heir.Incarnation}
			for _, second := range [...]cluster.Server{near, far} {
				if cluster.AsHeir.Rank(here, second.Place) != cluster.AsHeir.Rank(here, heir.Place) {
					two[1] = second.Incarnation
				}
			}
			chosen[ip] = two
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !maps.Equal(chosen, r.witnesses) {
		r.witnesses = chosen
		r.publishRoutes()
	}
}

// tellWitnesses follows each SRTP or SRTCP packet that is accepted.
func (a *anchor) tellWitnesses(w *worker) {
	note := secure.Note{End: a.srtp.name, Position: a.srtp.in.Latest()}
	to := &w.routes.place(a.at.Addr()).witnesses
	w.sendNote(&note, a.at, to.always[:]...)
	if others := len(to.inTurn); others > 0 {
		note.Sample = true
		first, count := a.srtp.in.NextTurns(others, w.now)
		turns := [...]link.Peer{to.inTurn[first], to.inTurn[(first+1)%others]}
		w.sendNote(&note, a.at, turns[:count]...)
	}
}

func (w *worker) sendNote(note *secure.Note, anchor netip.AddrPort, servers ...link.Peer) {
	entry := link.Entry{Kind: link.Brief, To: anchor}
	if w.routes.view.Level >= level.Four {
		entry.Data = note.AppendBrief(w.note[:0])
	} else {
		entry.Kind, entry.From, entry.Data = link.Note, anchor, note.Append(w.note[:0])
	}
	for _, to := range servers {
		if to.Incarnation != 0 {
			w.toServer(to, &entry)
		}
	}
}

// notesOn returns all that this server knows of an end, and when it last had a note as its witness. The samples come first,
// since any other note ends a new holder's wait.
func (r *Relay) notesOn(name secure.EndName) (notes []secure.Note, witnessed time.Duration) {
	for _, kept := range [...]*secure.Witness{&r.samples, &r.witness} {
		var streams []media.Position
		streams, witnessed = kept.Recall(name)
		for _, position := range streams {
			notes = append(notes, secure.Note{End: name, Position: position, Sample: kept == &r.samples})
		}
	}
	return notes, witnessed
}

// takeNote takes one that a holder has sent, or a witness's answer.
func (w *worker) takeNote(e *link.Entry) {
	read := secure.ReadBrief
	if e.Kind == link.Note {
		read = secure.ReadNote
	}
	note, ok := read(e.Data)
	if !ok {
		return
	}
	if note.Sample {
		w.relay.samples.Keep(note, w.now)
	} else {
		w.relay.witness.Keep(note, w.now)
	}
	if a := w.relay.anchors.Get(e.To); a != nil {
		priority.Seize(&a.mu)
		defer a.mu.Unlock()
		if a.srtp != nil && a.srtp.name == note.End {
			if a.catchUp(note); !note.Sample {
				a.unsureUntil = 0
			}
		}
	}
}

func (a *anchor) catchUp(note secure.Note) {
	// At a new anchor some ends count afresh, and only timestamps that have never jumped tell that from a replay.
	if !a.allocated || !note.Position.Stamps.Erratic {
		a.srtp.in.CatchUp(note.Position)
	}
}

// recall is for an anchor that opens, and whose end may have sent SRTP to another holder.
func (r *Relay) recall(a *anchor) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.srtp == nil || a.allocated && a.spec.Learnt.Received.Key == 0 {
		return
	}
	notes, at := r.notesOn(a.srtp.name)
	for _, note := range notes {
		a.catchUp(note)
	}
	select {
	case r.queries <- a:
		if at == 0 || r.now()-at > freshNote {
			a.unsureUntil = r.now() + idleWait + answerTime
		}
	default:
	}
}

// sendQueries asks for the notes on the anchors that have opened since the last turn.
func (w *worker) sendQueries() {
	for {
		select {
		case a := <-w.relay.queries:
			priority.Seize(&a.mu)
			a.unsureUntil = min(a.unsureUntil, w.now+answerTime)
			data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.note[:0], uint64(w.routes.self)), uint64(a.keying.name))
			a.mu.Unlock()
			for inc := range w.routes.view.Servers {
				if to := w.routes.peer(inc); to.Incarnation != 0 {
					w.toServer(to, &link.Entry{Kind: link.Query, To: a.at, From: a.at, Data: data})
				}
			}
		default:
			return
		}
	}
}

func (w *worker) answerQuery(e *link.Entry) {
	if len(e.Data) < querySize {
		return
	}
	to, name := w.routes.peer(ident.Incarnation(binary.BigEndian.Uint64(e.Data))), secure.EndName(binary.BigEndian.Uint64(e.Data[8:]))
	notes, _ := w.relay.notesOn(name)
	for _, note := range notes {
		w.sendNote(&note, e.To, to)
	}
}
