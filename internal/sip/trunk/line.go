package trunk

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/store"
)

const (
	// writeRetry gives the view time to show why a write was refused.
	writeRetry = 100 * time.Millisecond
	// lastRequest is where an epoch's numbers are taken to have run out. The rest are for a REGISTER under way.
	lastRequest = math.MaxUint16 - 100
)

// line is a trunk as its owner runs it. Everything that can change calls advance, which does whatever is due.
type line struct {
	m  *Manager
	ip netip.Addr // The held address on whose authority it acts.

	wanted directory.Trunk // What the directory says; empty once the trunk has been removed.
	pin    netip.Addr      // Where the trunk should be.
	spec   directory.Trunk // What is in force. It follows wanted once an old account has been unregistered.

	record  cluster.Trunk // As it should be stored.
	stored  cluster.Trunk // As it is.
	claimed bool          // The record has, or is about to have, an epoch of this line's.
	writing bool
	stopped bool

	callBackEnds loop.Timer

	registration
	removals
	lookup lookup
	misses map[netip.AddrPort]int // The probes in a row that each host has missed. One that is not listed gets none yet.
}

func newLine(m *Manager, record cluster.Trunk) *line {
	l := &line{m: m, ip: record.IP, record: clone(record), stored: record, misses: map[netip.AddrPort]int{}}
	l.spec, _ = m.dir.Trunk(record.Name)
	return l
}

func clone(record cluster.Trunk) cluster.Trunk {
	record.Retired, record.Hosts = slices.Clone(record.Retired), slices.Clone(record.Hosts)
	return record
}

// stop ends the line without a word to the carrier.
func (l *line) stop() {
	if !l.stopped {
		l.stopped = true
		delete(l.m.lines, l.record.Name)
	}
}

// after runs f later, unless the line has stopped by then.
func (l *line) after(d time.Duration, f func()) (cancel func()) {
	return l.m.cfg.Loop.After(d, func() {
		if !l.stopped {
			f()
		}
	})
}

// advance stores what has changed, and sends what the stored epoch and Contact allow. A write of anything else holds
// nothing up, so that a trunk stays registered while the store takes no writes.
func (l *line) advance() {
	if !l.stopped && !l.writing {
		l.store()
	}
	if !l.stopped && l.mayAct() && !lacksFamily(&l.record) {
		l.startProbes()
		l.registerIfDue()
	}
}

// mayAct reports whether an heir would outrank this line's requests, and know the Contact that they register.
func (l *line) mayAct() bool {
	is, was := &l.record, &l.stored
	return is.Epoch == was.Epoch && is.CallID == was.CallID && is.Contact == was.Contact && l.sent < lastRequest
}

// store brings the record up to date, and writes it if it has changed.
func (l *line) store() {
	// Only this line knows the old account, so it hands the trunk over once that is free.
	if l.followDirectory(); l.pin != l.ip && !l.leaving() {
		l.record.IP, l.record.Owner, l.record.Registered, l.record.Problem = l.pin, 0, false, ""
		l.giveUp(store.Op{Key: l.record.Key(), Value: codec.Encode(l.record)})
		return
	}
	if l.spec.Name == "" {
		l.giveUp(store.Op{Key: l.record.Key(), Delete: true})
		return
	}
	if !l.claimed || l.sent >= lastRequest {
		l.raiseEpoch()
	}
	l.chooseContact()
	l.findHosts()
	l.record.Problem = l.problem()
	if value := codec.Encode(l.record); !bytes.Equal(value, codec.Encode(l.stored)) {
		l.write(store.Op{Key: l.record.Key(), Value: value})
	}
}

// followDirectory puts the wanted settings in force, but for another account only once the old one is free.
func (l *line) followDirectory() {
	moved := l.leaving()
	if moved && l.spec.Name != "" && (l.record.Contact != "" || len(l.record.Retired) > 0) && len(l.record.Hosts) > 0 {
		return
	}
	if moved {
		l.record.Contact, l.record.Retired, l.record.Hosts, l.lookup, l.removals = "", nil, nil, lookup{}, removals{}
	}
	if moved || l.spec.Password != l.wanted.Password || l.spec.RegisterSeconds != l.wanted.RegisterSeconds {
		l.retryAt = nil
		l.registerSoon()
	}
	l.spec = l.wanted
}

// leaving reports whether the account in force is no longer the wanted one.
func (l *line) leaving() bool {
	was, is := &l.spec, &l.wanted
	return was.Name != is.Name || was.Host != is.Host || was.Transport != is.Transport || was.Domain != is.Domain || was.Username != is.Username
}

// raiseEpoch puts this line's CSeq ahead of every earlier owner's (RFC 3261 §10.3, step 7).
func (l *line) raiseEpoch() {
	l.claimed, l.sent = true, 0
	l.record.Owner = l.m.cfg.Self
	if l.record.Epoch++; l.record.CallID == "" || l.record.Epoch >= ident.MaxEpoch {
		l.record.Epoch, l.record.CallID = 1, l.m.token()+l.m.token()
	}
}

func (l *line) problem() string {
	switch {
	case l.lookup.err != nil:
		return fmt.Sprintf("cannot resolve %s", l.spec.Host)
	case lacksFamily(&l.record):
		return fmt.Sprintf("its host needs an %s service address", inet.FamilyName(l.record.Hosts[0].Remote.Addr()))
	case len(l.record.Hosts) > 0 && bestFirst(l.record.Hosts)[0].Health == cluster.HostDown:
		return "no host answers"
	case l.spec.Register && !l.record.Registered: // With no refusal, its first REGISTER is on its way.
	case l.pin != sip.AddressOf(l.spec.Address) && l.m.view.MissedAt(sip.AddressOf(l.spec.Address), l.spec.Name):
		return fmt.Sprintf("its carrier does not answer %s, so %s is used", l.spec.Address, l.pin)
	case l.pin != sip.AddressOf(l.spec.Address) && l.spec.Pinned():
		return fmt.Sprintf("%s is not a reachable service address, so %s is used", l.spec.Address, l.pin)
	}
	return l.refusal
}

// giveUp stops for good before its write is sent, since that write lets another server act. The line keeps
// its place until the write is done, so that no new one is made from the old record.
func (l *line) giveUp(op store.Op) {
	l.stopped = true
	l.write(op)
}

func (l *line) write(op store.Op) {
	m, written, address := l.m, clone(l.record), l.m.held[l.ip]
	l.writing = true
	m.cfg.Store.Submit(store.Txn{
		If:   []store.Cond{{Key: op.Key, Rev: l.stored.Rev}, {Key: address.Key(), Rev: address.Rev}},
		Then: []store.Op{op},
	}, func(result store.Result) {
		m.cfg.Loop.Post(func() {
			if result.OK && !l.stopped {
				l.writing, l.stored = false, written
				l.stored.Rev = result.Rev
				l.advance()
				return
			}
			l.stopped = true
			m.cfg.Loop.After(writeRetry, func() {
				if m.lines[written.Name] == l {
					delete(m.lines, written.Name)
					m.reconcile()
				}
			})
		})
	})
}
