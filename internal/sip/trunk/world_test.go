package trunk_test

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/siptest"
	"stayline/internal/sip/trunk"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

const (
	servers = 3
	delay   = 5 * time.Millisecond
)

var (
	primary = netip.MustParseAddrPort("203.0.113.1:5060")
	backup  = netip.MustParseAddrPort("203.0.113.2:5060")
	account = directory.Trunk{Name: "main", Host: "203.0.113.1", Register: true, RegisterSeconds: 60, Username: "me", Password: "secret"}
)

// world is three servers with an address each, their store and DNS, and a carrier that allows one contact.
type world struct {
	*looptest.Loop
	t        *testing.T
	core     memory.Core
	view     *cluster.View
	dir      directory.Directory
	managers []*trunk.Manager // By incarnation, from 1. Nil once dead.
	dns      []netip.AddrPort

	dead       map[netip.AddrPort]bool // Hosts that do not answer.
	countFirst bool                    // The carrier refuses a new contact even in the request that removes the old.
	minimum    uint32
	overloaded map[netip.AddrPort]int   // Hosts that refuse with this status, and ask for two minutes.
	grant      string                   // The seconds that it grants; 20 if empty.
	lists      func(ours string) string // The Contact header of its 200, if set.
	contacts   map[string]time.Time     // Until when each is registered.
	registers  []*sipgo.Request
	last       sip.Flow // Of the last accepted REGISTER.
	// refuses, if set, gives the status with which a REGISTER is refused, or 0.
	refuses func(*sipgo.Request) int
	several bool // The carrier allows several contacts, and lists them.
	stalled bool // The store takes no writes.
	reinviting
}

func ipOf(server int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(server + 1)}) }

func newWorld(t *testing.T, fixed bool, trunks ...directory.Trunk) *world {
	w := &world{
		Loop: looptest.New(), t: t, view: &cluster.View{}, dns: []netip.AddrPort{primary, backup},
		dead: map[netip.AddrPort]bool{}, contacts: map[string]time.Time{},
	}
	w.provision(trunks...)
	for i := range servers {
		server, txn := w.view.Join(cluster.Server{Name: ident.NodeName(strconv.Itoa(i))})
		w.apply(txn)
		w.put(cluster.Address{IP: ipOf(i), Home: server.Name, Holder: server.Incarnation, Epoch: 1, Fixed: fixed})
	}
	for i := range servers {
		w.managers = append(w.managers, trunk.New(trunk.Config{
			Loop: w, Store: w, Resolver: w, Self: ident.Incarnation(i + 1), SIP: config.SIP{Port: 5060, TLSPort: 5061},
			Guard: auth.NewGuard(keys.Secret{}, 1), Rand: rand.New(rand.NewPCG(uint64(i), 0)), Log: slog.New(slog.DiscardHandler),
			Send: func(packet sip.Packet) { w.After(delay, func() { w.carry(i, packet) }) },
			Wake: w.wake,
			SendTurns: func(to ident.Incarnation, turns trunk.Turns) {
				w.After(delay, func() { w.managers[to-1].TakeTurns(ident.Incarnation(i+1), turns) })
			},
		}))
		w.managers[i].Hold(w.view.Addresses[ipOf(i)])
	}
	w.tell()
	return w
}

func (w *world) provision(trunks ...directory.Trunk) {
	var err error
	if w.dir, err = directory.Build(directory.File{Trunks: trunks}); err != nil {
		w.t.Fatal(err)
	}
	w.tell()
}

func (w *world) tell() {
	for _, m := range w.managers {
		if m != nil {
			m.Update(w.view, w.dir)
		}
	}
}

func (w *world) apply(txn store.Txn) store.Result {
	result := w.core.Apply(txn)
	var err error
	if w.view, err = w.view.With(w.core.Rev(), w.core.Changes(cluster.Prefix, w.view.Rev)); err != nil {
		w.t.Fatal(err)
	}
	w.tell()
	return result
}

func (w *world) put(record interface{ Key() string }) {
	w.apply(store.Txn{Then: []store.Op{{Key: record.Key(), Value: codec.Encode(record)}}})
}

func (w *world) Submit(txn store.Txn, done func(store.Result)) {
	w.After(delay, func() {
		if w.stalled {
			w.Submit(txn, done)
		} else {
			done(w.apply(txn))
		}
	})
}

func (w *world) Resolve(_ string, _ sip.Transport, done func([]netip.AddrPort, error)) {
	done(w.dns, nil)
}

// killOwner gives the address of the trunk's owner to another server.
func (w *world) killOwner() {
	record := w.view.Trunks["main"]
	w.managers[record.Owner-1] = nil
	w.apply(cluster.Fence(w.view.Servers[record.Owner]))
	heir := slices.IndexFunc(w.managers, func(m *trunk.Manager) bool { return m != nil })
	address := w.view.Addresses[record.IP]
	address.Holder, address.Epoch = ident.Incarnation(heir+1), address.Epoch+1
	w.put(address)
	w.managers[heir].Hold(w.view.Addresses[record.IP])
}

func (w *world) carry(server int, packet sip.Packet) {
	if m := w.managers[server]; m != nil && !w.dead[packet.Flow.Remote] {
		request := siptest.Parse[*sipgo.Request](w.t, packet.Data)
		code, headers := 200, []sipgo.Header(nil)
		if request.Method == sipgo.REGISTER {
			code, headers = w.register(request, packet.Flow)
		}
		if !m.Handle(siptest.Parse[*sipgo.Response](w.t, sip.Reply(request, packet.Flow, code, "Reason", headers...).Data)) {
			w.t.Errorf("the answer was not recognised:\n%s", packet.Data)
		}
	}
}

func (w *world) register(request *sipgo.Request, flow sip.Flow) (int, []sipgo.Header) {
	if n := len(w.registers); n > 0 && *w.registers[n-1].CallID() == *request.CallID() && w.registers[n-1].CSeq().SeqNo > request.CSeq().SeqNo {
		w.t.Errorf("%v came after %v", request.CSeq(), w.registers[n-1].CSeq())
	}
	w.registers = append(w.registers, request)
	if status := w.overloaded[flow.Remote]; status != 0 {
		return status, []sipgo.Header{sipgo.NewHeader("Retry-After", "120 (maintenance);duration=60")}
	}
	if w.refuses != nil {
		if status := w.refuses(request); status != 0 {
			return status, nil
		}
	}
	challenge := &digest.Challenge{Realm: "carrier", Nonce: "n"}
	want, _ := digest.Digest(challenge, digest.Options{Method: "REGISTER", URI: request.Recipient.String(), Username: request.To().Address.User, Password: "secret"})
	if !strings.Contains(strings.Join(sip.Values(request, "Authorization"), ""), want.Response) {
		return 401, []sipgo.Header{sipgo.NewHeader("WWW-Authenticate", challenge.String())}
	}
	next := map[string]time.Time{}
	for _, contact := range w.registered() {
		next[contact] = w.contacts[contact]
	}
	for _, contact := range sip.Contacts(&request.MessageData) {
		uri, seconds := contact.Address.String(), sip.Expires(request, contact, 3600)
		switch {
		case seconds == 0:
			delete(next, uri)
		case seconds < w.minimum:
			return 423, []sipgo.Header{sipgo.NewHeader("Min-Expires", strconv.Itoa(int(w.minimum)))}
		case w.countFirst && len(w.registered()) > 0 && w.registered()[0] != uri:
			return 403, nil
		default:
			granted, _ := strconv.Atoi(cmp.Or(w.grant, "20"))
			next[uri] = w.Now().Add(time.Duration(granted) * time.Second)
		}
	}
	if len(next) > 1 && !w.several {
		w.t.Errorf("two contacts at once: %v", next)
	}
	w.contacts, w.last = next, flow
	if w.lists != nil {
		return 200, []sipgo.Header{sipgo.NewHeader("Contact", w.lists(request.Contact().Address.String()))}
	}
	headers := []sipgo.Header{sipgo.NewHeader("Expires", cmp.Or(w.grant, "20"))}
	for _, contact := range slices.Sorted(maps.Keys(next)) {
		if w.several {
			headers = append(headers, sipgo.NewHeader("Contact", "<"+contact+">"))
		}
	}
	return 200, headers
}

func (w *world) registered() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(w.contacts)), func(contact string) bool { return w.contacts[contact].Before(w.Now()) })
}

// wantRegistered checks each second that the carrier has the stored contact, at the trunk's address.
func (w *world) wantRegistered(seconds int) cluster.Trunk {
	w.t.Helper()
	for range seconds {
		w.Advance(time.Second)
		record := w.view.Trunks["main"]
		if !slices.Equal(w.registered(), []string{record.Contact}) || !record.Registered || len(record.Retired) > 0 ||
			!strings.Contains(record.Contact, record.IP.String()) || w.last.Local.Addr() != record.IP || !w.view.Live(record.Owner) {
			w.t.Fatalf("the carrier has %q from %v, the store %+v", w.registered(), w.last.Local, record)
		}
	}
	return w.view.Trunks["main"]
}
