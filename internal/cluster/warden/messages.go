package warden

import (
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
	"stayline/internal/store"
)

// maxMessage has room for the view of a thousand servers. Both ends are the same program, so nothing has a version.
const maxMessage = 128 << 10

// setup is the first message to a child.
type setup struct {
	Name      ident.NodeName
	Endpoint  ident.Endpoint
	Secret    string
	Lease     time.Duration
	Patience  time.Duration
	Gate      gate.Key
	Interface string
	Floating  bool
}

// orders are every later message. Each replaces the last.
type orders struct {
	Self     ident.Incarnation // A warden's.
	Members  cluster.Members
	Servers  []cluster.Server
	Last     ident.Incarnation
	Level    level.Level
	Standbys []standbys
}

// standbys has the revision too.
type standbys struct {
	Recorded cluster.Standbys
	Rev      store.Revision
}

// ordersFor encodes only what leases depend on, so that other changes of the view cost a child nothing.
func ordersFor(self ident.Incarnation, view *cluster.View) []byte {
	o := orders{Self: self, Members: view.Members, Last: view.Last, Level: view.Level}
	for _, s := range view.SortedServers() {
		o.Servers = append(o.Servers, cluster.Server{Incarnation: s.Incarnation, Name: s.Name, Fenced: s.Fenced, Lease: s.Lease, Heirs: s.Heirs})
		if recorded, found := view.Standbys[s.Incarnation]; found {
			o.Standbys = append(o.Standbys, standbys{recorded, recorded.Rev})
		}
	}
	return codec.Encode(o)
}

func (o orders) view() *cluster.View {
	view := &cluster.View{Members: o.Members, Last: o.Last, Level: o.Level, Servers: make(map[ident.Incarnation]cluster.Server, len(o.Servers))}
	for _, s := range o.Servers {
		view.Servers[s.Incarnation] = s
	}
	view.Standbys = make(map[ident.Incarnation]cluster.Standbys, len(o.Standbys))
	for _, s := range o.Standbys {
		s.Recorded.Rev = s.Rev
		view.Standbys[s.Recorded.Of] = s.Recorded
	}
	return view
}

// report is a message from a child, which says one thing.
type report struct {
	Ready    bool   `cbor:",omitempty"`
	RealTime bool   `cbor:",omitempty"` // With Ready.
	Problem  string `cbor:",omitempty"`
	Tally    *tally `cbor:",omitempty"`

	// From a warden.
	Length      *lease.Length    `cbor:",omitempty"`
	Verdict     *lease.Verdict   `cbor:",omitempty"`
	Excuses     lease.Datagrams  `cbor:",omitempty"`
	ShutAt      clock.Boot       `cbor:",omitempty"`
	Unanswering []ident.NodeName `cbor:",omitempty"`
	Slack       *time.Duration   `cbor:",omitempty"`
	Remade      bool             `cbor:",omitempty"`

	// From a grantor.
	Given     []lease.Length   `cbor:",omitempty"`
	Loans     []lease.LoanSpan `cbor:",omitempty"`
	Silent    []ident.NodeName `cbor:",omitempty"`
	Installed uint64           `cbor:",omitempty"`
}

// tally is what a child has measured since the last one.
type tally struct {
	Gaps, Refreshes []time.Duration
	Failures        int // To move the kernel's deadline.
	Dropped         lease.Dropped
}
