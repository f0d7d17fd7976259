package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/lab/scenario"
)

const (
	officeCount = 200
	sipPort     = 5060
	inboxSize   = 16
)

// town is one share of the phones and carriers. A phone takes any number of calls at once, but only one from each other phone,
// which is how a callee knows what call an INVITE belongs to.
type town struct {
	layout
	population *scenario.Population
	mix        scenario.CallMix
	phones     [][]int // This share's, for each tenant.
	servers    [][]netip.Addr
	random     *rand.Rand
	offices    []*socket
	trunks     []*socket // From which carriers call.
	sockets    []*socket
	readers    sync.WaitGroup
	// carried counts the calls that came to this share's carriers, and carrierFaults those that went wrong there.
	carried, carrierFaults atomic.Int64
	// inboxes has a chan *message for each end: by its tag, and for a callee also by its pairing.
	inboxes sync.Map
	calls   int
	// surge is the part of the calls that the largest tenant makes beyond its usual ones. extraTalk lengthens each call.
	surge     float64
	extraTalk time.Duration
}

func pairing(callerExtension, calleeUser string) string { return callerExtension + ">" + calleeUser }

// openTown returns a town to close even if it fails.
func openTown(population *scenario.Population, s *scenario.Scenario, servers [][]netip.Addr, where layout) (t *town, err error) {
	t = &town{
		layout: where, population: population, mix: s.CallMix, servers: servers, random: rand.New(rand.NewPCG(s.Seed, uint64(where.share))),
		phones: make([][]int, len(population.Tenants)),
	}
	for i := where.share; i < len(population.Phones); i += where.shares {
		t.phones[population.Phones[i].Tenant] = append(t.phones[population.Phones[i].Tenant], i)
	}
	listen := func(at netip.AddrPort, carrier bool) *socket {
		udp, failure := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(at))
		if failure != nil {
			err = failure
			return nil
		}
		conn := &socket{udp, at.Addr().String(), udp.LocalAddr().String()}
		_ = conn.SetReadBuffer(4 << 20) // As far as the system allows.
		t.sockets = append(t.sockets, conn)
		t.readers.Go(func() { t.read(conn, carrier) })
		return conn
	}
	for i := range officeCount {
		t.offices = append(t.offices, listen(netip.AddrPortFrom(where.office(i), 0), false))
	}
	for i := range population.Trunks {
		if t.trunks = append(t.trunks, listen(netip.AddrPortFrom(where.hosts[where.share], 0), false)); i%where.shares == where.share {
			listen(where.carrier(i), true)
		}
	}
	return t, err
}

func (t *town) close() {
	for _, conn := range t.sockets {
		_ = conn.Close()
	}
	t.readers.Wait()
}

// faults describes what has gone wrong at the carriers since it was last called.
func (t *town) faults() string {
	if n := t.carrierFaults.Swap(0); n > 0 {
		return fmt.Sprintf(", %d failed at a carrier", n)
	}
	return ""
}

func (t *town) read(conn *socket, carrier bool) {
	buffer := make([]byte, 1<<16)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		// What does not parse is as good as lost, and so fails its call.
		switch m := readMessage(string(buffer[:n])); {
		case m == nil:
		case m.status != 0:
			t.deliver(tagOf(m.from), m)
		case m.method == "INVITE" && tagOf(m.to) != "": // After a takeover.
			self := &end{conn: conn}
			_, _ = conn.WriteToUDPAddrPort(respond(m, "200 OK", "", "Contact: <"+m.target+">\r\n", self.sdp()), from)
		case m.method == "INVITE" && carrier:
			t.takeOutbound(conn, from, m)
		default:
			delivered := t.deliver(cmp.Or(tagOf(m.to), pairing(userOf(m.from), userOf(m.target))), m)
			if m.method == "OPTIONS" || m.method == "BYE" && !delivered {
				_, _ = conn.WriteToUDPAddrPort(respond(m, "200 OK", "", "", ""), from)
			}
		}
	}
}

func (t *town) deliver(key string, m *message) bool {
	inbox, found := t.inboxes.Load(key)
	if found {
		select {
		case inbox.(chan *message) <- m:
		default:
		}
	}
	return found
}

// open gives a phone one end of a call or a registration.
func (t *town) open(index int, tag string) *end {
	phone := t.population.Phones[index]
	e := &end{
		Phone: phone, domain: t.population.Tenants[phone.Tenant].Domain, tag: tag, conn: t.offices[index/t.shares%officeCount],
		server: netip.AddrPortFrom(phone.Address(t.servers), sipPort), servers: t.servers, inbox: make(chan *message, inboxSize),
		abandoned: make(chan struct{}),
	}
	t.inboxes.Store(tag, e.inbox)
	return e
}

func (t *town) register() error {
	const together = 8
	errs := make([]error, together)
	var group sync.WaitGroup
	for lane := range together {
		group.Go(func() {
			for i := t.share + lane*t.shares; i < len(t.population.Phones) && errs[lane] == nil; i += together * t.shares {
				errs[lane] = t.open(i, fmt.Sprint("r", i)).register()
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}
