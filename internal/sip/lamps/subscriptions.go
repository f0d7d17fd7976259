package lamps

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/registrar"
)

const (
	tagPrefix = "lamp."

	longestInterval = time.Hour
	// fixedInterval bounds how long a lamp stays as it is when its fixed address dies, which nobody can send from.
	fixedInterval = time.Minute
	grace         = 2 * time.Second // For a refresh that is sent at the last moment.
	// inheritDelay leaves the first moments of a takeover to the calls.
	inheritDelay = 300 * time.Millisecond
	claimsPoll   = 20 * time.Millisecond
	retryTime    = time.Second

	maxPerExtension = 1000
	maxStored       = 2048 // Bytes of one subscription.
	// maxWaiting bounds the requests that wait for the store. Further ones are dropped.
	maxWaiting = 20_000
)

// topic is what one lamp shows.
type topic struct {
	Event string `cbor:"1,keyasint"`
	Phone Phone  `cbor:"2,keyasint"`
}

// terms are what is stored of a subscription. Like a binding it has no stored deadline, so a refresh needs no write.
type terms struct {
	Dialog     dialog.Dialog   `cbor:"1,keyasint"`
	Topic      topic           `cbor:"2,keyasint"`
	Event      string          `cbor:"3,keyasint"` // The header, with its id.
	Subscriber string          `cbor:"4,keyasint"`
	Credential auth.Credential `cbor:"5,keyasint"`
	Flow       sip.Flow        `cbor:"6,keyasint"`
	Interval   time.Duration   `cbor:"7,keyasint"`
	// Epoch is the address's when the subscription was made. Each later one raises CSeq and version by 65,536.
	Epoch ident.Epoch `cbor:"8,keyasint"`
	// SentBy tells its device from the next that a NAT gives the flow.
	SentBy string `cbor:"9,keyasint,omitempty"`
}

type subscription struct {
	terms
	delivery
	held    *holding // Nil once it has ended, and for a NOTIFY that nobody subscribed to.
	storing bool
	expiry  loop.Timer
	expires time.Time
}

func (t *terms) id() string        { return t.Dialog.LocalTag }
func (t *terms) subscriber() Phone { return Phone{t.Topic.Phone.Tenant, t.Subscriber} }

// holding is one spell of holding an address.
type holding struct {
	cluster.Address
	byID     map[string]*subscription
	loaded   bool
	released bool
	parked   []func() // Requests that wait until it is loaded.
}

// subscriptions answers SUBSCRIBE (RFC 6665) on the addresses that this server holds.
type subscriptions struct {
	*env
	notifier *notifier
	send     func(to ident.Incarnation, message Message)
	held     map[netip.Addr]*holding
	counts   map[Phone]int // By subscriber.
	writing  int
}

func newSubscriptions(e *env, n *notifier, send func(ident.Incarnation, Message)) *subscriptions {
	return &subscriptions{env: e, notifier: n, send: send, held: map[netip.Addr]*holding{}, counts: map[Phone]int{}}
}

func (s *subscriptions) hold(address cluster.Address) {
	if held := s.held[address.IP]; held != nil && held.Epoch == address.Epoch {
		held.Address = address
		return
	}
	s.release(address.IP)
	held := &holding{Address: address, byID: map[string]*subscription{}}
	s.held[address.IP] = held
	latest := s.Loop.Now().Add(claimTime - inheritDelay)
	s.Loop.After(inheritDelay, func() { s.loadAfterClaims(held, latest) })
}

// loadAfterClaims waits while a fenced server is in the view. Some of its calls may have no owner to show them yet,
// and their lamps would go dark.
func (s *subscriptions) loadAfterClaims(held *holding, latest time.Time) {
	if s.Loop.Now().Before(latest) && slices.ContainsFunc(s.view.SortedServers(), func(server cluster.Server) bool { return server.Fenced }) {
		s.Loop.After(claimsPoll, func() { s.loadAfterClaims(held, latest) })
		return
	}
	s.load(held, "")
}

func (s *subscriptions) release(ip netip.Addr) {
	if held := s.held[ip]; held != nil {
		held.released = true
		delete(s.held, ip)
		for _, id := range slices.Sorted(maps.Keys(held.byID)) {
			s.notifier.drop(held.byID[id])
			s.forget(held.byID[id])
		}
	}
}

// load honours each inherited subscription for a full interval, since the last holder may just have granted one.
func (s *subscriptions) load(held *holding, cursor string) {
	s.Store.Subscriptions(held.Address, cursor, func(values [][]byte, next string, err error) {
		s.Loop.Post(func() {
			if held.released {
				return
			}
			if err != nil {
				s.Loop.After(retryTime, func() { s.load(held, cursor) })
				return
			}
			for _, value := range values {
				stored, err := codec.Decode[terms](value)
				if err != nil {
					s.Log.Error("a stored subscription cannot be read", "address", held.IP, "error", err)
					continue
				}
				sub := s.add(held, stored)
				s.extend(sub, sub.Interval)
				s.notifier.inherit(sub, uint32(max(held.Epoch, stored.Epoch)-stored.Epoch)<<16)
			}
			if held.loaded = next == ""; !held.loaded {
				s.load(held, next)
				return
			}
			for _, request := range held.parked {
				request()
			}
			held.parked = nil
		})
	})
}

// purge deletes the subscriptions of an address that has been retired.
func (s *subscriptions) purge(address cluster.Address) {
	var page func(cursor string)
	page = func(cursor string) {
		s.Store.Subscriptions(address, cursor, func(values [][]byte, next string, _ error) {
			s.Loop.Post(func() {
				for _, value := range values {
					if stored, err := codec.Decode[terms](value); err == nil {
						s.Store.PutSubscription(address, stored.id(), nil, func(error) {})
					}
				}
				if next != "" {
					page(next)
				}
			})
		})
	}
	page("")
}

func (s *subscriptions) add(held *holding, t terms) *subscription {
	sub := &subscription{terms: t, held: held}
	held.byID[t.id()] = sub
	s.counts[t.subscriber()]++
	subscriptionsHeld.Inc()
	return sub
}

func (s *subscriptions) forget(sub *subscription) {
	sub.expiry.Stop()
	delete(sub.held.byID, sub.id())
	if s.counts[sub.subscriber()]--; s.counts[sub.subscriber()] == 0 {
		delete(s.counts, sub.subscriber())
	}
	subscriptionsHeld.Dec()
	sub.held = nil
}

// end removes a subscription for good. If the write fails, an heir ends it again.
func (s *subscriptions) end(sub *subscription) {
	if sub.held != nil {
		s.Store.PutSubscription(sub.held.Address, sub.id(), nil, func(error) {})
		s.forget(sub)
	}
}

func (s *subscriptions) extend(sub *subscription, by time.Duration) {
	sub.expires = s.Loop.Now().Add(by)
	sub.expiry.Start(s.Loop, by+grace, func() { s.notifier.terminate(sub, "timeout") })
}

func (s *subscriptions) subscribe(request *sipgo.Request, flow sip.Flow) {
	held, dir := s.held[flow.Local.Addr()], s.Directory()
	if held == nil || s.writing+len(held.parked) >= maxWaiting {
		s.unavailable(sip.NewReplier(request, flow), flow)
		return
	}
	if !held.loaded {
		held.parked = append(held.parked, func() { s.subscribe(request, flow) })
		return
	}
	caller, challenge := s.Guard.Check(s.Loop.Now(), dir, request, flow)
	if challenge != nil {
		s.Send(*challenge)
		return
	}
	asked, refusal := readTerms(dir, caller, request, flow)
	sub := held.byID[asked.id()]
	switch tag, inDialog := request.To().Params.Get("tag"); {
	case refusal != nil:
		s.Send(*refusal)
	case inDialog && (sub == nil || tag != sub.id()):
		s.Send(sip.Reply(request, flow, sipgo.StatusCallTransactionDoesNotExists, "Subscription Does Not Exist"))
	case sub == nil && s.counts[asked.subscriber()] >= maxPerExtension:
		s.Send(sip.Reply(request, flow, sipgo.StatusForbidden, "Too Many Subscriptions"))
	case sub != nil && sub.storing:
	case sub != nil && asked.Dialog.NextRemote < sub.Dialog.NextRemote:
		s.Send(sip.Reply(request, flow, sipgo.StatusInternalServerError, "CSeq Out Of Order"))
	default:
		if asked.Epoch = held.Epoch; s.view.Confined(held.Address) {
			asked.Interval = min(asked.Interval, fixedInterval)
		}
		sign := registrar.SignOf(request, flow, asked.subscriber().Tenant, asked.Subscriber)
		asked.SentBy = sign.SentBy
		s.seats.note(flow, sign)
		s.accept(held, sub, asked, request)
	}
}

// accept stores what has changed, and then answers. sub is nil for a new subscription.
func (s *subscriptions) accept(held *holding, sub *subscription, asked terms, request *sipgo.Request) {
	isNew := sub == nil
	if isNew {
		sub = s.add(held, asked)
	}
	next := sub.terms
	next.Dialog.Target, next.Dialog.NextRemote, next.Flow, next.Credential = asked.Dialog.Target, asked.Dialog.NextRemote, asked.Flow, asked.Credential
	next.Interval, next.SentBy = max(next.Interval, asked.Interval), asked.SentBy
	grant := func() {
		next.Dialog.Seq = sub.Dialog.Seq // NOTIFYs go on during the write.
		if sub.terms = next; isNew {
			s.notifier.add(sub)
		}
		s.grant(sub, asked.Interval, request)
	}
	unchanged := next.Dialog.Target == sub.Dialog.Target && next.Flow == sub.Flow && next.Interval == sub.Interval && next.Credential == sub.Credential && next.SentBy == sub.SentBy
	if asked.Interval == 0 || !isNew && unchanged {
		grant()
		return
	}
	s.writing, sub.storing = s.writing+1, true
	s.Store.PutSubscription(held.Address, sub.id(), codec.Encode(next), func(err error) {
		s.Loop.Post(func() {
			switch s.writing, sub.storing = s.writing-1, false; {
			case sub.held == nil:
			case err == nil:
				grant()
			case isNew:
				s.forget(sub)
				fallthrough
			default:
				s.unavailable(sip.NewReplier(request, asked.Flow), asked.Flow)
			}
		})
	})
}

// grant shortens the interval by up to a quarter, so that phones which started together do not refresh together.
func (s *subscriptions) grant(sub *subscription, interval time.Duration, request *sipgo.Request) {
	if interval >= time.Minute {
		interval -= time.Duration(s.Rand.Int64N(int64(interval/4/time.Second))) * time.Second
	}
	request.To().Params.Add("tag", sub.id())
	headers := []sipgo.Header{
		sipgo.NewHeader("Expires", strconv.Itoa(int(interval/time.Second))), sipgo.NewHeader("Contact", sub.Dialog.Contact(s.origin(sub.Flow))),
	}
	s.Send(sip.Reply(request, sub.Flow, sipgo.StatusOK, "OK", append(headers, request.GetHeaders("Record-Route")...)...))
	if interval == 0 {
		s.notifier.terminate(sub, "timeout")
		return
	}
	s.extend(sub, interval)
	s.notifier.confirm(sub)
}

func (e *env) origin(flow sip.Flow) dialog.Origin {
	return dialog.Origin{Transport: flow.Transport, Address: netip.AddrPortFrom(e.view.Advertised(flow.Local.Addr()), flow.Local.Port())}
}

// readTerms returns what an authenticated SUBSCRIBE asks for, or its refusal. A phone sees only its own tenant.
func readTerms(dir directory.Directory, caller auth.Caller, request *sipgo.Request, flow sip.Flow) (terms, *sip.Packet) {
	event := strings.Join(sip.Values(request, "Event"), ",")
	// The tag follows from the request, so that a copy finds its subscription, and nobody else's request does.
	sum := sha256.Sum256(fmt.Appendf(nil, "%q%q%q%q%q", caller.Tenant, caller.Extension, request.CallID().Value(), request.From().Params.GetOr("tag", ""), event))
	t := terms{
		Dialog: dialog.Accept(request, fmt.Sprintf("%s%x", tagPrefix, sum[:10])), Event: event, Subscriber: caller.Extension, Credential: caller.Credential, Flow: flow,
		Topic:    topic{sip.Event(request), Phone{caller.Tenant, sip.User(request.To().Address)}},
		Interval: min(time.Duration(sip.Expires(request, &sipgo.ContactHeader{}, uint32(longestInterval/time.Second)))*time.Second, longestInterval),
	}
	watched := &t.Topic.Phone
	if t.Topic.Event == summaryEvent && (watched.Extension == "" || strings.HasPrefix(watched.Extension, "*")) {
		watched.Extension = caller.Extension // Some phones subscribe to the code that they dial for their messages.
	}
	refuse := func(code int, reason string, headers ...sipgo.Header) (terms, *sip.Packet) {
		return t, new(sip.Reply(request, flow, code, reason, headers...))
	}
	named, isDomain := dir.TenantByDomain(request.To().Address.Host)
	_, isPhone := dir.Phone(watched.Tenant, watched.Extension)
	lot, _ := dir.Parking(watched.Tenant)
	switch {
	case t.Topic.Event != dialogEvent && t.Topic.Event != summaryEvent:
		return refuse(sip.StatusBadEvent, "Bad Event", sipgo.NewHeader("Allow-Events", Events))
	case caller.Trunk != "" || isDomain && named.Name != caller.Tenant:
		return refuse(sipgo.StatusForbidden, "Forbidden")
	case t.Topic.Event == dialogEvent && !isPhone && !slices.Contains(lot.Slots, watched.Extension), t.Topic.Event == summaryEvent && !hasMailbox(dir, *watched):
		return refuse(sipgo.StatusNotFound, "Not Found")
	case !accepts(request, t.Topic.contentType()):
		return refuse(sipgo.StatusNotAcceptable, "Not Acceptable", sipgo.NewHeader("Accept", t.Topic.contentType()))
	case len(codec.Encode(t)) > maxStored:
		return refuse(sipgo.StatusMessageTooLarge, "Message Too Large")
	}
	return t, nil
}

func (t topic) contentType() string {
	if t.Event == dialogEvent {
		return dialogType
	}
	return summaryType
}

func accepts(request *sipgo.Request, kind string) bool {
	ranges := sip.Options(request, "Accept")
	return len(ranges) == 0 || slices.ContainsFunc(ranges, func(r string) bool {
		r, _, _ = strings.Cut(r, ";")
		return r == kind || r == "*/*" || r == "application/*"
	})
}

// follow looks for a subscriber that has stopped answering. It may have registered over a new connection or NAT mapping.
func (s *subscriptions) follow(sub *subscription) {
	s.Locate(sub.subscriber(), func(contacts []registrar.Contact, _ error) {
		s.Loop.Post(func() {
			if flow, moved := newFlow(&sub.terms, contacts); moved && sub.held != nil && !sub.storing {
				sub.Flow = flow
				s.Store.PutSubscription(sub.held.Address, sub.id(), codec.Encode(sub.terms), func(error) {})
				s.notifier.confirm(sub)
			}
		})
	})
}

// newFlow knows a device by its Contact, or else by being the extension's only one at its IP address.
func newFlow(t *terms, contacts []registrar.Contact) (flow sip.Flow, moved bool) {
	var same, near []sip.Flow
	for _, contact := range contacts {
		for _, f := range contact.Flows {
			switch {
			case f == t.Flow:
				return flow, false
			case f.Local != t.Flow.Local || f.Transport != t.Flow.Transport:
			case contact.URI == t.Dialog.Target:
				same = append(same, f)
			case f.Remote.Addr() == t.Flow.Remote.Addr():
				near = append(near, f)
			}
		}
	}
	if len(same) == 0 {
		same = near
	}
	if len(same) != 1 {
		return flow, false
	}
	return same[0], true
}

// flash tells a device of its mailbox outside any dialog. One such NOTIFY is under way on a flow at a time.
func (s *subscriptions) flash(from ident.Incarnation, f flash) {
	mailbox, answer := topic{summaryEvent, f.Phone}, func() { s.send(from, Message{Flashed: &f}) }
	if held := s.held[f.Flow.Local.Addr()]; held == nil || !held.loaded {
		return
	}
	if s.notifier.find(mailbox, func(sub *subscription) bool { return sub.Flow == f.Flow && sub.last == "" }) != nil {
		answer()
		return
	}
	sub := s.notifier.find(mailbox, func(sub *subscription) bool {
		return sub.Flow == f.Flow && sub.unasked() && sub.Dialog.Target == f.Contact
	})
	if sub == nil {
		sub = s.unasked(f)
		s.notifier.attach(sub)
	}
	if i := slices.IndexFunc(sub.askers, func(a asker) bool { return a.server == from }); i < 0 || sub.askers[i].ticket != f.Ticket {
		sub.askers = append(slices.DeleteFunc(sub.askers, func(a asker) bool { return a.server == from }), asker{from, f.Ticket, answer})
		s.notifier.changed(mailbox)
	}
}

func (s *subscriptions) unasked(f flash) *subscription {
	dir := s.Directory()
	tenant, _ := dir.Tenant(f.Phone.Tenant)
	phone, _ := dir.Phone(f.Phone.Tenant, f.Phone.Extension)
	id, uri := fmt.Sprintf("%s%016x", tagPrefix, s.Rand.Uint64()), "<sip:"+f.Phone.Extension+"@"+tenant.Domain+">"
	return &subscription{
		terms: terms{
			Dialog: dialog.Dialog{CallID: id, LocalTag: id, Local: uri, Remote: uri, Target: f.Contact},
			Topic:  topic{summaryEvent, f.Phone}, Event: summaryEvent, Subscriber: f.Phone.Extension, Credential: auth.CredentialOf(phone),
			Flow: f.Flow, SentBy: s.seats.of(f.Flow, f.Phone),
		},
		delivery: delivery{last: "active"}, // As senders of such NOTIFYs have always written.
	}
}
