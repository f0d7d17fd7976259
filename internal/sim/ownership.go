package sim

import (
	"math"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/media"
	"stayline/internal/records"
)

// ownership is what the judge has seen of the ledger.
type ownership struct {
	heads    map[ident.CallID]ledger.Head
	fenced   map[ident.Incarnation]bool // A command has fenced it.
	offered  map[ident.CallID]bool      // As the present batch found them.
	changes  uint64                     // How many of the ledger's have been checked.
	recorded ident.Serial               // That of the last record.
}

func (j *judge) stored(id ident.CallID) (call ledger.Call) {
	if found := ledger.Inspect(j.world.store.ledger, &ledger.GetCall{ID: id}).Calls; len(found) > 0 {
		return found[0]
	}
	return call
}

// applying is called before a batch applies, and returns what checks its effects.
func (j *judge) applying(by *incarnation, commands []any) (check func()) {
	w, state := j.world, j.world.store.ledger
	serial, wasFenced := ledger.Inspect(state, &ledger.GetStatus{}).Serial, j.fenced[by.self.Incarnation]
	var saved []ledger.Call // As they were.
	for _, command := range commands {
		switch command := command.(type) {
		case *ledger.Save:
			for _, write := range command.Writes {
				saved = append(saved, j.stored(write.ID))
				w.note("%s saves call %s at serial %d: record=%v end=%v", by, write.ID, write.Serial, write.Record != nil, write.End)
			}
		case *ledger.Claim:
			w.note("%s claims %d calls", by, len(command.Bids))
			for _, bid := range command.Bids {
				j.offered[bid.ID] = j.stored(bid.ID).Offered
			}
		case *ledger.Fence:
			w.note("%s fences incarnation %d in the ledger", by, command.Server)
			j.fenced[command.Server] = j.fenced[command.Server] || !wasFenced
		}
	}
	return func() {
		if wasFenced && ledger.Inspect(state, &ledger.GetStatus{}).Serial != serial {
			w.fail("the ledger took a write from %v, which is fenced", by)
		}
		changes := ledger.Inspect(state, &ledger.ListChanges{Sequence: j.changes + 1, Limit: math.MaxInt}).Changes
		for _, change := range changes {
			j.owned(by, change.Call, change.Head)
		}
		j.changes += uint64(len(changes))
		for _, was := range saved {
			if j.stored(was.ID).Serial != was.Serial && j.heads[was.ID].Owner != by.self.Incarnation {
				w.fail("%v saves call %s, which is not its own", by, was.ID)
			}
		}
		for _, pending := range state.Pending(j.recorded) {
			record := decode[records.Record](pending.Body)
			if slices.ContainsFunc(j.records, func(r records.Record) bool { return r.ID == record.ID }) {
				w.fail("call %s has two records", record.ID)
			}
			j.records, j.recorded = append(j.records, record), pending.Serial
		}
	}
}

func (j *judge) owned(by *incarnation, id ident.CallID, head ledger.Head) {
	w, before := j.world, j.heads[id]
	j.heads[id] = head
	switch {
	case before.Gone:
		w.fail("%v revives call %s", by, id)
	case head.Gone && (before.Epoch == 0 || before.Owner == head.Owner && before.Epoch == head.Epoch):
	case head.Epoch != before.Epoch+1:
		w.fail("%v takes call %s from epoch %d to %d", by, id, before.Epoch, head.Epoch)
	case before.Epoch > 0 && !j.fenced[before.Owner] && !j.offered[id]:
		w.fail("%v takes call %s from incarnation %d, which runs it", by, id, before.Owner)
	case before.Epoch > 0 && j.quiet[before.Owner]:
		w.outcome.Takeovers++
	}
}

// installs checks an anchor that is reopened before its call is claimed: both logs must have fenced the owner.
func (j *judge) installs(in *incarnation, spec media.Spec) {
	if spec.Unclaimed && (!j.fenced[spec.Owner] || !j.quiet[spec.Owner]) {
		j.world.fail("%v reopens an anchor of incarnation %d, which can still save or act", in, spec.Owner)
	}
}
