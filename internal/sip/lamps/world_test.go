package lamps

import (
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/siptest"
	"stayline/internal/voicemail/mailbox"
)

const (
	servers = 3
	delay   = time.Millisecond
)

// world is three servers, a store and some phones on one virtual clock. Server n holds address n at first.
type world struct {
	*looptest.Loop
	t        *testing.T
	rand     *rand.Rand
	dir      directory.Directory
	view     *cluster.View
	services map[ident.Incarnation]*Service
	devices  map[netip.AddrPort]*device
	// loss is the share of all messages that the network drops.
	loss float64
	// storeLag is added to each write of a subscription.
	storeLag time.Duration

	stored    map[netip.Addr]map[string][]byte
	mailboxes map[string]string
	voicemail mailbox.State
	errands   map[string][]byte
	writes    int
}

func provisioning() directory.File {
	file := directory.File{
		Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.test"}, {Name: "beta", Domain: "beta.test", Phones: []directory.Phone{{Extension: "700", Password: "secret"}}}},
		Trunks:  []directory.Trunk{{Name: "pbx", Host: "203.0.113.1", Serves: []string{"acme"}}, {Name: "carrier", Host: "203.0.113.2"}},
	}
	for i := range 60 {
		file.Tenants[0].Phones = append(file.Tenants[0].Phones, directory.Phone{Extension: fmt.Sprint(100 + i), Password: "secret"})
	}
	return file
}

func addressOf(n ident.Incarnation) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(n)}) }

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		Loop: looptest.New(), t: t, rand: rand.New(rand.NewPCG(seed, 0)), services: map[ident.Incarnation]*Service{}, devices: map[netip.AddrPort]*device{},
		stored: map[netip.Addr]map[string][]byte{}, mailboxes: map[string]string{}, errands: map[string][]byte{},
		view: &cluster.View{Last: servers, Servers: map[ident.Incarnation]cluster.Server{}, Addresses: map[netip.Addr]cluster.Address{}},
	}
	w.provision(provisioning())
	for n := ident.Incarnation(1); n <= servers; n++ {
		w.view.Servers[n], w.view.Addresses[addressOf(n)] = cluster.Server{Incarnation: n}, cluster.Address{IP: addressOf(n), Holder: n, Epoch: 1}
		w.stored[addressOf(n)] = map[string][]byte{}
	}
	for n := ident.Incarnation(1); n <= servers; n++ {
		w.services[n] = w.newService(n)
		w.services[n].Hold(w.view.Addresses[addressOf(n)])
	}
	w.Advance(time.Second)
	return w
}

func (w *world) provision(file directory.File) {
	var err error
	if w.dir, err = directory.Build(file); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) carry(from ident.Incarnation, deliver func()) {
	if w.view.Live(from) && w.rand.Float64() >= w.loss {
		w.After(delay, deliver)
	}
}

func (w *world) newService(n ident.Incarnation) *Service {
	return New(Config{
		Self: n, Loop: w.Loop, Store: w, Directory: func() directory.Directory { return w.dir }, Guard: auth.NewGuard(keys.Secret{}, n),
		Rand: w.rand, Log: slog.New(slog.DiscardHandler),
		Send: func(p sip.Packet) {
			if d := w.devices[p.Flow.Remote]; d != nil && !d.deaf {
				w.carry(n, func() { d.receive(p.Data) })
			}
		},
		SendPeer: func(to ident.Incarnation, m Message) {
			sent, _ := codec.Decode[Message](codec.Encode(m))
			w.carry(n, func() { w.services[to].FromPeer(n, sent) })
		},
		Locate: func(phone Phone, done func([]registrar.Contact, error)) {
			var contacts []registrar.Contact
			for _, d := range w.devices {
				if d.Extension == phone.Extension {
					contacts = append(contacts, registrar.Contact{URI: d.contact, Device: d.contact, Flows: append(slices.Clone(d.deadFlows), d.Flow)})
				}
			}
			done(contacts, nil)
		},
	}, w.view)
}

// move gives a server's addresses to another. With lost, the first is fenced and silent.
func (w *world) move(from, to ident.Incarnation, lost bool) {
	if w.beginMove(from, to, lost); lost {
		w.After(inheritDelay/2, func() { w.remove(from) })
	}
}

// remove takes a fenced server out of the view, as happens once all its calls are claimed.
func (w *world) remove(lost ident.Incarnation) {
	w.view = &cluster.View{Last: servers, Servers: maps.Clone(w.view.Servers), Addresses: w.view.Addresses}
	delete(w.view.Servers, lost)
	w.showView()
}

func (w *world) beginMove(from, to ident.Incarnation, lost bool) {
	w.view = &cluster.View{Last: servers, Servers: maps.Clone(w.view.Servers), Addresses: maps.Clone(w.view.Addresses)}
	w.view.Servers[from] = cluster.Server{Incarnation: from, Fenced: lost}
	for _, address := range w.view.SortedAddresses() {
		if address.Holder == from {
			address.Holder, address.Epoch = to, address.Epoch+1
			w.view.Addresses[address.IP] = address
			w.services[from].Release(address.IP)
			w.services[to].Hold(address)
		}
	}
	w.showView()
}

func (w *world) showView() {
	for n := ident.Incarnation(1); n <= servers; n++ {
		w.services[n].SetView(w.view)
	}
}

func (w *world) PutSubscription(address cluster.Address, id string, value []byte, done func(error)) {
	if w.writes++; w.view.Addresses[address.IP].Epoch > address.Epoch {
		done(errors.New("superseded"))
		return
	}
	if w.stored[address.IP][id] = value; value == nil {
		delete(w.stored[address.IP], id)
	}
	w.After(delay+w.storeLag, func() { done(nil) })
}

func (w *world) Subscriptions(address cluster.Address, cursor string, done func([][]byte, string, error)) {
	const page = 100
	var values [][]byte
	next := ""
	for _, id := range slices.Sorted(maps.Keys(w.stored[address.IP])) {
		if id > cursor && len(values) < page {
			if values = append(values, w.stored[address.IP][id]); len(values) == page {
				next = id
			}
		}
	}
	w.After(delay, func() { done(values, next, nil) })
}

func (w *world) PutMailbox(mailbox, summary string, done func(error)) {
	w.mailboxes[mailbox] = summary
	w.After(delay, func() { done(nil) })
}

func (w *world) Mailbox(mailbox string, done func(string, error)) {
	summary := w.mailboxes[mailbox]
	w.After(delay, func() { done(summary, nil) })
}

func (w *world) PutErrand(key string, value []byte, done func(error)) {
	if w.errands[key] = value; value == nil {
		delete(w.errands, key)
	}
	w.After(delay, func() { done(nil) })
}

func (w *world) Errands(_ string, done func([][]byte, string, error)) {
	var values [][]byte
	for _, key := range slices.Sorted(maps.Keys(w.errands)) {
		values = append(values, w.errands[key])
	}
	w.After(delay, func() { done(values, "", nil) })
}

// device is a phone or a feature server. It checks that each NOTIFY follows the last.
type device struct {
	siptest.Phone
	w        *world
	contact  string
	watches  map[string]*watching // By Call-ID.
	notifies int
	// unasked is the body of the last NOTIFY outside any subscription.
	unasked string
	deaf    bool
	private string // The address in its Via, if it is behind a NAT.
	// deadFlows are registered, and newer than its own.
	deadFlows []sip.Flow
}

type watching struct {
	siptest.Phone
	method, target, tag string
	lines               []string
	body                string
	status              int
	seq, version        int
	state, shown, text  string
}

func (w *world) device(extension string, server ident.Incarnation) *device {
	n := len(w.devices) + 1
	return w.deviceAt(extension, server, netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(5000+n)))
}

func (w *world) deviceAt(extension string, server ident.Incarnation, remote netip.AddrPort) *device {
	d := &device{w: w, watches: map[string]*watching{}, contact: "sip:" + extension + "@" + remote.String(), Phone: siptest.Phone{
		Extension: extension, Domain: "acme.test", Password: "secret", Flow: sip.Flow{Local: netip.AddrPortFrom(addressOf(server), 5060), Remote: remote},
	}}
	w.devices[remote] = d
	return d
}

func (d *device) send(data []byte) {
	w := d.w
	if message, flow := siptest.Parse[sipgo.Message](w.t, data), d.Flow; Takes(message) && w.rand.Float64() >= w.loss {
		w.After(delay, func() { w.services[w.view.Addresses[flow.Local.Addr()].Holder].Receive(message, flow) })
	}
}

func (d *device) subscribe(event, target string, lines ...string) *watching {
	return d.start(&watching{method: "SUBSCRIBE", target: target, lines: append(lines, "Event: "+event)})
}

func (d *device) start(s *watching) *watching {
	s.Phone, s.version = d.Phone, -1
	s.CallID = fmt.Sprint(d.Flow.Remote.Port(), "-", len(d.watches))
	d.watches[s.CallID] = s
	d.ask(s)
	return s
}

// ask sends the next request, and copies of it until it is answered.
func (d *device) ask(s *watching) {
	text := string(s.Request(s.method, s.target, append(s.lines, "Contact: <"+d.contact+">")...))
	if d.private != "" {
		text = strings.Replace(text, s.Flow.Remote.String()+";branch", d.private+";branch", 1)
	}
	if s.tag != "" {
		text = strings.Replace(text, ">\r\nCall-ID", ">;tag="+s.tag+"\r\nCall-ID", 1)
	}
	text = strings.Replace(text, "Content-Length: 0", fmt.Sprint("Content-Length: ", len(s.body)), 1) + s.body
	s.status = 0
	var repeat func()
	seq := s.CSeq
	repeat = func() {
		if s.status == 0 && s.CSeq == seq {
			d.send([]byte(text))
			d.w.After(500*time.Millisecond, repeat)
		}
	}
	repeat()
}

func (d *device) receive(data []byte) {
	message := siptest.Parse[sipgo.Message](d.w.t, data)
	s := d.watches[message.CallID().Value()]
	switch m := message.(type) {
	case *sipgo.Response:
		if m.CSeq().SeqNo != s.CSeq || s.status != 0 {
			return
		}
		if s.Learn(m) {
			d.ask(s)
		} else if s.status = m.StatusCode; m.IsSuccess() {
			s.tag = m.To().Params.GetOr("tag", "")
		}
	case *sipgo.Request:
		status := sipgo.StatusOK
		switch {
		case !m.To().Params.Has("tag"):
			d.unasked = string(m.Body())
		case s == nil:
			status = sipgo.StatusCallTransactionDoesNotExists
		case int(m.CSeq().SeqNo) > s.seq:
			d.notified(s, m)
		}
		d.send(sip.Reply(m, d.Flow, status, "Scripted").Data)
	}
}

func (d *device) notified(s *watching, m *sipgo.Request) {
	d.notifies++
	s.seq, s.state, s.text = int(m.CSeq().SeqNo), sip.Values(m, "Subscription-State")[0], string(m.Body())
	if s.shown = s.text; sip.Event(m) != dialogEvent || s.text == "" {
		return
	}
	var document struct {
		Version int      `xml:"version,attr"`
		States  []string `xml:"dialog>state"`
	}
	if err := xml.Unmarshal(m.Body(), &document); err != nil || document.Version <= s.version {
		d.w.t.Fatalf("after version %d (%v):\n%s", s.version, err, m)
	}
	s.version, s.shown = document.Version, strings.Join(document.States, " ")
}

func (w *world) want(what string, got, want any) {
	w.t.Helper()
	if got != want {
		w.t.Fatalf("%s is %q, not %q", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}
