package spool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/panics"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/media"
	"stayline/internal/server/callstore"
	"stayline/internal/server/takeover"
	"stayline/internal/sip/txn"
)

// Keeper has the other servers' copies, and puts a lost server's into the ledger. If that has an older version of the
// call, the heir that wins its claim does so. If it has none, every server tries to admit the call, and the ledger lets
// one. Either way the call gets one owner and one record.
type Keeper struct {
	*Spool
	claim  func([]takeover.Bid)
	learn  func(ident.CallID, ident.Incarnation, ident.Epoch)
	copies map[ident.CallID]*kept
	left   map[ident.CallID]*kept // Those from the disk that have revised a call, until its claim.
	// settled has the calls whose copies are dealt with, and for how many rounds another keeper may still send one.
	settled map[ident.CallID]int
	round   loop.Timer
	began   time.Time
}

type kept struct {
	peer.Spooled
	// bid is the serial of the older version for which this server has bid, and recorded says that that has its record.
	bid       ident.Serial
	recorded  bool
	storedAt  time.Time // When that version was saved.
	admitting bool
}

// NewKeeper bids for a call with claim. It tells learn of a call's owner, so that no copy of its INVITE begins it again.
func NewKeeper(s *Spool, claim func([]takeover.Bid), learn func(ident.CallID, ident.Incarnation, ident.Epoch)) *Keeper {
	return &Keeper{
		Spool: s, began: s.cfg.Now(), claim: claim, learn: learn,
		copies: map[ident.CallID]*kept{}, left: map[ident.CallID]*kept{}, settled: map[ident.CallID]int{},
	}
}

// Take keeps or drops a copy, which comes from the call's owner or from another keeper.
func (k *Keeper) Take(from ident.Incarnation, latest peer.Spooled) {
	id, owner := latest.Call.ID, latest.Call.Owner
	switch old := k.copies[id]; {
	case latest.Stored:
		if old != nil && old.Call.Owner == from {
			k.drop(id)
		}
	case from != owner && (k.settled[id] > 0 || old != nil && (old.admitting || !latest.At.After(old.At))):
	default:
		if old == nil {
			k.learn(id, owner, latest.Call.Epoch)
		}
		k.copies[id] = &kept{Spooled: latest}
		k.cfg.Disk.Put(id, k.fileOf(latest, k.cfg.View.Servers[owner].Name, false))
		if from == owner {
			k.cfg.SendPeer(owner, peer.Message{Kept: &peer.Kept{Call: id, Number: latest.Number}})
		} else {
			k.NoteView()
		}
	}
}

func (k *Keeper) drop(id ident.CallID) {
	delete(k.copies, id)
	k.cfg.Disk.Put(id, nil)
}

// UnknownSince returns the start of the oldest call that has long been missing from the ledger, or zero. No export is complete past that.
func (k *Keeper) UnknownSince() (since time.Time) {
	for _, l := range k.lines {
		if l.ahead && !l.version.Admitted() {
			since = txn.Earliest(since, l.queue[0].writes[0].Owned.Summary.StartedAt)
		}
	}
	for _, c := range k.copies {
		if k.cfg.View.Fenced(c.Call.Owner) {
			since = txn.Earliest(since, c.Call.Summary.StartedAt)
		}
	}
	if k.cfg.Now().Sub(since) < ledger.AdmissionSlack/3 {
		return time.Time{}
	}
	return since
}

// Owners is the call store for those who look for a call's owner. It knows the calls that only copies have too.
type Owners struct{ *Keeper }

// Find waits for the store only if the call has no copy whose sender has just been heard.
func (o Owners) Find(id ident.CallID, done func(cluster.Head, error)) {
	head := func(c *kept) cluster.Head { return cluster.Head{Owner: c.Call.Owner, Epoch: c.Call.Epoch} }
	c := o.copies[id]
	if c != nil && c.Value != nil && o.cfg.View.Live(c.Call.Owner) && o.cfg.Now().Sub(c.At) < 2*shareEvery {
		o.cfg.Loop.Post(func() { done(head(c), nil) })
		return
	}
	o.Store.Find(id, func(found cluster.Head, err error) {
		// The answer may be older than the admission for which the copy has since been dropped.
		if c = cmp.Or(o.copies[id], c); c != nil && c.Value != nil && found.Gone {
			found = head(c)
		}
		done(found, err)
	})
}

// Revise gives a lost server's call what its copy says, if that is the newer.
func (k *Keeper) Revise(listed *callstore.Listed) {
	c, stored := k.copies[listed.ID], listed.Summary
	if c == nil {
		c = k.leftOnDisk(listed.ID)
	}
	if c == nil || stored.SavedUnder > c.Call.Epoch || c.Value != nil && c.Call.Summary.SavedAt.Before(stored.SavedAt) {
		return
	}
	c.bid, c.recorded, c.storedAt = listed.Serial, stored.Ended, stored.SavedAt
	listed.Summary, listed.Audio, listed.LastAlive = c.Call.Summary, c.Call.Audio, c.At
	listed.Summary.Trials = stored.Trials
	listed.Anchors, _ = codec.Decode[[]media.Spec](listed.Audio) // None for a call that rings or is over.
}

// Claim is the call store's, but gives the copy of each call that was revised.
func (k *Keeper) Claim(claims []callstore.Claim, done func([]callstore.Claimed, error)) {
	var copies map[int]*kept // A copy may be dropped before the answer comes.
	for i, claim := range claims {
		if c := cmp.Or(k.copies[claim.Was.ID], k.left[claim.Was.ID]); c != nil && c.bid == claim.Was.Serial {
			delete(k.left, claim.Was.ID)
			if copies == nil {
				copies = map[int]*kept{}
			}
			copies[i] = c
		}
	}
	k.Store.Claim(claims, func(outcomes []callstore.Claimed, err error) {
		for i, claim := range claims {
			if !outcomes[i].Won {
				continue
			}
			if k.voidLine(claim.Was.ID); copies[i] != nil {
				k.replace(&outcomes[i], copies[i], claim.Owned)
			}
		}
		done(outcomes, err)
	})
}

// replace gives a claim's outcome the copy's call, and stores the record and notes that the ledger lacks. A call that is over counts as not won.
func (k *Keeper) replace(outcome *callstore.Claimed, c *kept, owned cluster.Owned) {
	write, machine := k.writeOf(c, owned)
	if !write.Done && machine == nil {
		return
	}
	if c.recorded {
		write.Record = nil
	}
	if write.Done || write.Record != nil || write.Notes != nil {
		l := k.line(owned.ID, outcome.Version)
		l.queue, outcome.Version = append(l.queue, &request{writes: []callstore.Write{write}, lines: []*line{l}}), callstore.Spooled
		k.goAhead(l)
		k.send(l.queue[0])
	}
	outcome.Won, outcome.Value, outcome.Machine, outcome.Err = !write.Done, c.Value, machine, nil
}

// writeOf returns no machine for a call that is over or unreadable.
func (k *Keeper) writeOf(c *kept, owned cluster.Owned) (write callstore.Write, machine call.Machine) {
	write = callstore.Write{Owned: owned, Record: c.Record, Notes: notesAfter(c.Notes, c.storedAt), Done: c.Value == nil, Insist: true}
	if write.Done {
		return write, nil
	}
	write.Machine = frozen{value: c.Value, confidential: true}
	panics.Contain(panics.Call, k.cfg.Log, func() {
		if decoded, err := call.Decode(c.Value); err == nil {
			write.Machine, machine = freeze(decoded, c.Value), decoded
		}
	})
	return write, machine
}

// NoteView admits the calls of servers whose takeover is over. Such a server can neither send nor write, and each of its
// calls that the ledger had is claimed. Until then the keepers pass the copies on, since a server may have joined since.
func (k *Keeper) NoteView() {
	for _, id := range slices.Sorted(maps.Keys(k.copies)) {
		c := k.copies[id]
		if !k.cfg.View.Fenced(c.Call.Owner) {
			continue
		}
		k.tellAll(c.Spooled)
		k.goRound()
		if k.takenOver(c.Call.Owner) && !c.admitting {
			c.admitting = true
			k.admit(c)
		}
	}
}

func (k *Keeper) takenOver(server ident.Incarnation) bool {
	_, listed := k.cfg.View.Servers[server]
	return !listed && k.cfg.View.Fenced(server)
}

func (k *Keeper) goRound() {
	if !k.round.Running() {
		k.round.Start(k.cfg.Loop, shareEvery, func() {
			for id := range k.settled {
				countDown(k.settled, id)
			}
			if k.NoteView(); len(k.settled) > 0 {
				k.goRound()
			}
		})
	}
}

// settle drops the copy of a call that the ledger has, or has had.
func (k *Keeper) settle(of cluster.Owned) {
	if c := k.copies[of.ID]; c != nil && c.Call.Owner == of.Owner { // Else its heir has had to go on unsaved too.
		k.drop(of.ID)
	}
	k.settled[of.ID] = withdrawals
	k.goRound()
}

// admit offers the call and then claims it, which raises its epoch past the lost owner's.
func (k *Keeper) admit(c *kept) {
	owned := c.Call
	owned.Owner, owned.Offered, owned.LastAlive = k.cfg.Self, true, c.At
	write, _ := k.writeOf(c, owned)
	if c.bid != 0 || owned.Epoch > 1 || write.Done && write.Record == nil { // The ledger has had it.
		k.settle(c.Call)
		return
	}
	k.Store.Save([]callstore.Write{write}, func(saves []callstore.Saved, err error) {
		if k.settle(c.Call); err != nil { // An earlier try may have been applied.
			k.cfg.Refused(owned.ID, err)
		} else if !write.Done {
			was := saves[0].Owned
			was.Owner = c.Call.Owner
			k.claim([]takeover.Bid{{Was: was, Adopted: call.Adopted{LastAlive: c.At, Back: k.cfg.Now()}, Done: func(bool) {}}})
		}
	})
}
