package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/sip"
)

const (
	officeCount = 200
	sipPort     = 5060
	// Calls are short, so that the rate is what is measured and not the number of calls held.
	shortestTalk, longestTalk = 100 * time.Millisecond, 300 * time.Millisecond
	inboxSize                 = 16
)

// town is all the phones. A phone takes any number of calls at once, but only one from each other phone,
// which is how a callee knows what call an INVITE belongs to.
type town struct {
	population *scenario.Population
	servers    [][]netip.Addr
	random     *rand.Rand
	offices    []*net.UDPConn
	readers    sync.WaitGroup
	// inboxes has a chan sipgo.Message for each end: by its tag, and for a callee also by its pairing.
	inboxes sync.Map
	calls   int
	// surge is the part of the calls that the largest tenant makes beyond its usual ones. extraTalk lengthens each call.
	surge     float64
	extraTalk time.Duration
}

func pairing(callerExtension, calleeUser string) string { return callerExtension + ">" + calleeUser }

// openTown returns a town to close even if it fails.
func openTown(population *scenario.Population, servers [][]netip.Addr, seed uint64) (*town, error) {
	t := &town{population: population, servers: servers, random: rand.New(rand.NewPCG(seed, 1))}
	ip := network.EndpointNet(0).Addr()
	for range officeCount {
		ip = ip.Next()
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: ip.AsSlice()})
		if err != nil {
			return t, err
		}
		t.offices = append(t.offices, conn)
		t.readers.Go(func() { t.read(conn) })
	}
	return t, nil
}

func (t *town) close() {
	for _, conn := range t.offices {
		_ = conn.Close()
	}
	t.readers.Wait()
}

func (t *town) read(conn *net.UDPConn) {
	buffer := make([]byte, 1<<16)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		// What does not parse is as good as lost, and so fails its call.
		switch message, _ := sip.Parse(slices.Clone(buffer[:n])); m := message.(type) {
		case *sipgo.Response:
			t.deliver(m.From().Params.GetOr("tag", ""), m)
		case *sipgo.Request:
			if m.IsInvite() && m.To().Params.Has("tag") { // After a takeover.
				self := &end{conn: conn}
				_, _ = conn.WriteToUDPAddrPort(respond(m, "200 OK", "", "Contact: <"+m.Recipient.String()+">\r\n", self.sdp()), from)
				continue
			}
			delivered := t.deliver(m.To().Params.GetOr("tag", pairing(m.From().Address.User, m.Recipient.User)), m)
			if m.Method == sipgo.OPTIONS || m.Method == sipgo.BYE && !delivered {
				_, _ = conn.WriteToUDPAddrPort(respond(m, "200 OK", "", "", ""), from)
			}
		}
	}
}

func (t *town) deliver(key string, message sipgo.Message) bool {
	inbox, found := t.inboxes.Load(key)
	if found {
		select {
		case inbox.(chan sipgo.Message) <- message:
		default:
		}
	}
	return found
}

// open gives a phone one end of a call or a registration.
func (t *town) open(index int, tag string) *end {
	phone := t.population.Phones[index]
	e := &end{
		Phone: phone, domain: t.population.Tenants[phone.Tenant].Domain, tag: tag, conn: t.offices[index%officeCount],
		server: netip.AddrPortFrom(phone.Address(t.servers), sipPort), servers: t.servers, inbox: make(chan sipgo.Message, inboxSize),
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
			for i := lane; i < len(t.population.Phones) && errs[lane] == nil; i += together {
				errs[lane] = t.open(i, fmt.Sprint("r", i)).register()
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// offer starts calls at random times, whatever becomes of them, and returns when the last has ended.
func (t *town) offer(rate float64, period time.Duration) []outcome {
	var weights []float64
	for _, tenant := range t.population.Tenants {
		weights = append(weights, tenant.CallWeight)
	}
	tenants, outcomes := scenario.NewPicker(weights), make([]outcome, int(rate*period.Seconds()))
	var group sync.WaitGroup
	due := time.Now()
	for i := range outcomes {
		due = due.Add(time.Duration(t.random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		caller, callee := t.pick(func() int {
			if t.random.Float64() < t.surge {
				return 0
			}
			return tenants.Pick(t.random)
		})
		talk := t.extraTalk + shortestTalk + time.Duration(t.random.Int64N(int64(longestTalk-shortestTalk)))
		group.Go(func() { outcomes[i] = t.call(caller, callee, talk) })
	}
	group.Wait()
	return outcomes
}

// pick draws two phones of a tenant, of which the first is not calling the second already.
func (t *town) pick(tenant func() int) (caller, callee *end) {
	t.calls++
	for {
		phones := t.population.Tenants[tenant()].Phones
		a, b := phones[t.random.IntN(len(phones))], phones[t.random.IntN(len(phones))]
		caller, callee = t.open(a, fmt.Sprint("a", t.calls)), t.open(b, fmt.Sprint("b", t.calls))
		if a == b {
			continue
		}
		if _, taken := t.inboxes.LoadOrStore(pairing(caller.Extension, callee.user()), callee.inbox); !taken {
			return caller, callee
		}
	}
}

func (t *town) call(caller, callee *end, talk time.Duration) outcome {
	answered := make(chan error, 1)
	go func() { answered <- callee.answer() }()
	o := outcome{id: caller.callID(), tenant: t.population.Tenants[caller.Tenant].Name, from: caller.Extension, to: callee.Extension}
	if o.err = caller.dial(callee.Extension, talk, &o); o.err != nil {
		close(callee.abandoned)
	}
	o.err = cmp.Or(o.err, <-answered)
	for _, key := range []string{caller.tag, callee.tag, pairing(caller.Extension, callee.user())} {
		t.inboxes.Delete(key)
	}
	return o
}
