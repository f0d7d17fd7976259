package sim

import (
	"cmp"
	"log/slog"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
)

// wireLamps is for an Office plan. In any other, their messages would only change what each seed does.
func (in *incarnation) wireLamps(book *ledger.Session, guard lamps.Guard, log *slog.Logger) {
	w := in.world
	if !w.plan.Office {
		return
	}
	in.lamps = lamps.New(lamps.Config{
		Self: in.self.Incarnation, Loop: in.loop, Store: lamps.Ledger{Session: book}, Directory: w.directory, Guard: guard,
		Send: in.send, Rand: w.newRand(), Log: log,
		SendPeer: func(to ident.Incarnation, message lamps.Message) { in.sendPeer(to, peer.Message{Lamps: &message}) },
		Locate: func(phone lamps.Phone, done func([]registrar.Contact, error)) {
			registrar.Lookup(book, w.directory(), phone.Tenant, phone.Extension, done)
		},
	}, in.view)
}

func (in *incarnation) toLamps(f func(*lamps.Service)) {
	if in.lamps != nil {
		in.loop.Post(func() { f(in.lamps) })
	}
}

// Show implements server.Office.
func (in *incarnation) Show(shown lamps.Call) {
	in.toLamps(func(s *lamps.Service) { s.Show(shown) })
}

// FindRinging implements server.Office.
func (in *incarnation) FindRinging(wanted lamps.Search, done func(ident.CallID)) {
	in.toLamps(func(s *lamps.Service) { s.FindRinging(wanted, done) })
}

// Set implements server.Office.
func (in *incarnation) Set(_ string, setting directory.Setting, done func(error)) {
	w := in.world
	in.loop.later(w.delay(lateCommit), func() {
		if in.node.cut() || !w.store.hasMajority() {
			done(store.ErrBusy)
			return
		}
		next, _, err := w.directory().(*directory.Snapshot).With(directory.Change{Settings: []directory.Setting{setting}})
		w.changed = cmp.Or(next, w.changed)
		done(err)
	})
}

// Alert implements server.Office.
func (in *incarnation) Alert(alert call.Alert, done func()) {
	in.act(true, func() {
		in.world.street.alerts = append(in.world.street.alerts, alert)
		done()
	})
}
