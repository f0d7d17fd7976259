package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/bench/loopback"
	"stayline/internal/base/loop"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
	"stayline/internal/sip/txn"
)

const (
	offices  = 200
	password = "bench"
	// booting is how many phones start at a time.
	booting = 100
	idle    = "terminated"
)

// town is all the phones. It runs on one loop.
type town struct {
	*loop.Real
	rand     *rand.Rand
	phones   []*phone
	byUser   map[string]*phone   // By the user in their Contact.
	lamps    map[string]*lamp    // By Call-ID.
	requests map[string]*request // Those under way, by Call-ID.
	serial   int

	started, booted, busy, failed, notifies int
	calling                                 bool
	delays                                  []time.Duration
	silence                                 atomic.Int64 // Milliseconds.
}

type phone struct {
	siptest.Phone
	conn       *net.UDPConn
	user       string
	colleagues []*phone
	watchers   []*lamp
	// state is what its lamps should show.
	state string
	call  *call
}

type lamp struct {
	watched    *phone
	seq        uint32
	shown      string
	wrongSince time.Time
}

// newTown has tenants of 11 to 200 phones, most of them small.
func newTown(ctx context.Context, network netip.Prefix, addresses []netip.AddrPort) (*town, error) {
	t := &town{
		Real: loop.New(), rand: rand.New(rand.NewPCG(*seed, 0)), byUser: map[string]*phone{}, lamps: map[string]*lamp{}, requests: map[string]*request{},
	}
	var conns []*net.UDPConn
	for n := range offices {
		conn, err := loopback.ListenOffice(network, n)
		if err != nil {
			return nil, err
		}
		conns = append(conns, conn)
		go t.read(conn)
	}
	for tenant := 0; len(t.phones) < *phones; tenant++ {
		size, first := min(11+int(t.rand.ExpFloat64()*25), 200), len(t.phones)
		if left := *phones - first; left < size+11 {
			size = left
		}
		for i := range size {
			conn := conns[tenant%offices]
			p := &phone{conn: conn, user: fmt.Sprint("p", first+i), state: idle, Phone: siptest.Phone{
				Extension: strconv.Itoa(100 + i), Domain: fmt.Sprintf("t%d.test", tenant), Password: password,
				Flow: sip.Flow{Local: addresses[t.rand.IntN(len(addresses))], Remote: conn.LocalAddr().(*net.UDPAddr).AddrPort()},
			}}
			t.phones, t.byUser[p.user] = append(t.phones, p), p
		}
		for _, p := range t.phones[first:] {
			p.colleagues = t.phones[first:len(t.phones):len(t.phones)]
		}
	}
	go t.Run(ctx)
	return t, nil
}

func (t *town) provisioning() (change directory.Change) {
	for _, p := range t.phones {
		change.Phones = append(change.Phones, directory.PhoneRow{Tenant: p.Domain, Domain: p.Domain, Extension: p.Extension, Password: password})
	}
	return change
}

func (t *town) do(f func()) {
	done := make(chan struct{})
	t.Post(func() { f(); close(done) })
	<-done
}

func (t *town) read(conn *net.UDPConn) {
	for buffer := make([]byte, 4096); ; {
		n, err := conn.Read(buffer)
		if err != nil {
			return
		}
		switch message, _ := sip.Parse(buffer[:n]); m := message.(type) {
		case *sipgo.Response:
			t.Post(func() { t.answered(m) })
		case *sipgo.Request:
			at := time.Now()
			t.Post(func() { t.asked(m, at) })
		}
	}
}

func (p *phone) contact() string {
	return fmt.Sprintf("Contact: <sip:%s@%s>", p.user, p.Flow.Remote)
}

// send treats an error as a lost packet.
func (p *phone) send(data []byte) { _, _ = p.conn.WriteToUDPAddrPort(data, p.Flow.Local) }

// request is sent again as UDP calls for, and once more for each challenge.
type request struct {
	siptest.Phone
	from   *phone
	write  func(*siptest.Phone) []byte
	done   func(*sipgo.Response) // Nil for a time-out.
	repeat loop.Timer
}

func (t *town) start(p *phone, write func(*siptest.Phone) []byte, done func(*sipgo.Response)) *request {
	t.serial++
	r := &request{Phone: p.Phone, from: p, write: write, done: done}
	r.CallID = strconv.Itoa(t.serial)
	t.transmit(r)
	return r
}

func (t *town) transmit(r *request) {
	t.requests[r.CallID] = r
	data, end := r.write(&r.Phone), time.Now().Add(txn.Timeout)
	var send func()
	send = func() {
		if time.Now().After(end) {
			t.finish(r, nil)
			return
		}
		r.from.send(data)
		r.repeat.Start(t, txn.T1, send)
	}
	send()
}

func (t *town) finish(r *request, response *sipgo.Response) {
	r.repeat.Stop()
	delete(t.requests, r.CallID)
	if response == nil || !response.IsSuccess() {
		t.failed, response = t.failed+1, nil
	}
	r.done(response)
}

func (t *town) answered(response *sipgo.Response) {
	switch r := t.requests[response.CallID().Value()]; {
	case r == nil || response.CSeq().SeqNo != r.CSeq || response.IsProvisional():
	case r.Learn(response):
		t.transmit(r)
	default:
		t.finish(r, response)
	}
}

// boot starts the next phones. Each watches its tenant's first phone, as all do a receptionist, and others at random.
func (t *town) boot() {
	for ; t.started < len(t.phones) && t.started-t.booted < booting; t.started++ {
		p, left := t.phones[t.started], *perPhone+1
		done := func(*sipgo.Response) {
			if left--; left == 0 {
				t.booted++
				t.boot()
			}
		}
		t.start(p, func(r *siptest.Phone) []byte { return r.Register(p.contact(), "Expires: 3600") }, done)
		for _, i := range append([]int{-1}, t.rand.Perm(len(p.colleagues)-1)...)[:*perPhone] {
			l := &lamp{watched: p.colleagues[i+1]}
			l.watched.watchers = append(l.watched.watchers, l)
			subscribe := func(r *siptest.Phone) []byte {
				return r.Request("SUBSCRIBE", l.watched.Extension, p.contact(), "Event: dialog")
			}
			t.lamps[t.start(p, subscribe, done).CallID] = l
		}
	}
}

var firstState = regexp.MustCompile(`<state>(\w+)`)

func (t *town) asked(request *sipgo.Request, at time.Time) {
	p := t.byUser[request.Recipient.User]
	if p == nil {
		return
	}
	if request.Method != sipgo.NOTIFY {
		t.called(p, request)
		return
	}
	p.send(sip.Reply(request, p.Flow, sipgo.StatusOK, "OK").Data)
	if l, state := t.lamps[request.CallID().Value()], firstState.FindSubmatch(request.Body()); l != nil && state != nil && request.CSeq().SeqNo > l.seq {
		t.notifies++
		l.seq, l.shown = request.CSeq().SeqNo, string(state[1])
		t.compare(l, at)
	}
}

// become notes what a phone has just told its server.
func (t *town) become(p *phone, state string) {
	p.state = state
	for _, l := range p.watchers {
		t.compare(l, time.Now())
	}
}

// compare counts each time for which a lamp differed from its phone.
func (t *town) compare(l *lamp, now time.Time) {
	switch right := l.shown == l.watched.state; {
	case right && !l.wrongSince.IsZero():
		t.delays, l.wrongSince = append(t.delays, max(now.Sub(l.wrongSince), 0)), time.Time{}
	case !right && l.wrongSince.IsZero():
		l.wrongSince = now
	}
}

func (t *town) wrong() (n int) {
	for _, l := range t.lamps {
		if l.shown != l.watched.state {
			n++
		}
	}
	return n
}
