// Package lamps lights the phones' busy lamps (RFC 4235) and message lamps (RFC 3842), and finds ringing calls for
// a pickup. It runs on a loop of its own, and no call waits for it.
//
// A subscription belongs to the service address that it arrived on, and is stored so that it moves with that
// address. What a busy lamp shows is never stored: each call's owner publishes it to the servers that watch the
// call's tenant, and after any loss they ask again.
//
//	call's owner ─► publisher ══► board ─► notifier ─► phone
//	feature server ─► mailboxes ─► store, errands ─► notifier ─► phone
package lamps

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/recent"
	"stayline/internal/sip/registrar"
	"stayline/internal/voicemail/mailbox"
)

// Store keeps subscriptions and mailboxes. It applies one server's writes in order, and calls done from any goroutine.
type Store interface {
	// PutSubscription deletes for a nil value. It fails once the address has a later epoch.
	PutSubscription(address cluster.Address, id string, value []byte, done func(error))
	// Subscriptions returns a page of an address's, with the cursor of the next page or "". It reflects every write
	// of earlier epochs that can ever succeed.
	Subscriptions(address cluster.Address, cursor string, done func(values [][]byte, next string, err error))
	// PutMailbox deletes for an empty summary.
	PutMailbox(key, summary string, done func(error))
	Mailbox(key string, done func(summary string, err error))
	// Voicemail reads one of the cluster's own mailboxes.
	Voicemail(box mailbox.Box, done func(mailbox.State, error))
	// PutErrand deletes for a nil value.
	PutErrand(key string, value []byte, done func(error))
	// Errands returns a page of every server's, with the cursor of the next page or "".
	Errands(cursor string, done func(values [][]byte, next string, err error))
}

// Guard authenticates a request, or returns its challenge or refusal.
type Guard interface {
	Check(now time.Time, dir directory.Directory, request *sipgo.Request, flow sip.Flow) (auth.Caller, *sip.Packet)
}

// Config is what a Service needs.
type Config struct {
	Self      ident.Incarnation
	Loop      loop.Loop
	Store     Store
	Directory func() directory.Directory
	Guard     Guard
	Send      func(sip.Packet)
	SendPeer  func(to ident.Incarnation, message Message)
	// Locate calls done from any goroutine.
	Locate func(phone Phone, done func([]registrar.Contact, error))
	Rand   *rand.Rand
	Log    *slog.Logger
}

// Service is one incarnation's part. Its methods are called on its loop.
type Service struct {
	env       *env
	publisher *publisher
	board     *board
	notifier  *notifier
	dialogs   *subscriptions
	mailboxes *mailboxes
	errands   *errands
	searches  *searches
}

// env is what the parts share.
type env struct {
	Config
	view  *cluster.View
	seats seats
}

// former reports whether a dialog's tenant has been deleted. Any that has the name now is a stranger to it.
func (e *env) former(d Dialog) bool {
	return d.Reached != 0 && directory.DeletedBetween(e.Directory(), d.Phone.Tenant, time.UnixMilli(d.Reached), e.Loop.Now())
}

// New returns a service that holds no address yet.
func New(cfg Config, view *cluster.View) *Service {
	e := &env{Config: cfg, seats: seats{recent.New[sip.Flow, *seat](keptSeats)}}
	s := &Service{env: e}
	s.publisher = newPublisher(cfg.Loop, s.send)
	s.board = newBoard(cfg.Loop, s.send, func(phone Phone) { s.notifier.changed(topic{dialogEvent, phone}) }, func() { s.notifier.rereadMailboxes() })
	s.notifier = newNotifier(e, s.board, func(sub *subscription) { s.dialogs.end(sub) }, func(sub *subscription) { s.dialogs.follow(sub) })
	s.dialogs = newSubscriptions(e, s.notifier, s.send)
	s.errands = &errands{env: e, send: s.send, open: map[Phone]*errand{}}
	s.mailboxes = newMailboxes(e, s.publisher.mailboxChanged, s.errands)
	s.searches = &searches{env: e, send: s.send, open: map[uint64]*search{}}
	s.SetView(view)
	return s
}

func (s *Service) send(to ident.Incarnation, message Message) {
	if to == s.env.Self {
		s.env.Loop.Post(func() { s.FromPeer(to, message) })
	} else {
		s.env.SendPeer(to, message)
	}
}

// SetView gives the service a newer view.
func (s *Service) SetView(view *cluster.View) {
	before := s.env.view
	if before != nil {
		for ip, address := range before.Addresses {
			if _, kept := view.Addresses[ip]; !kept && address.Holder == s.env.Self {
				s.dialogs.purge(address)
			}
		}
	}
	s.env.view = view
	s.searches.followView()
	s.publisher.setView(view)
	s.board.setView(view)
	s.errands.setView(before)
}

// Hold starts to serve an address's subscriptions.
func (s *Service) Hold(address cluster.Address) { s.dialogs.hold(address) }

// Release forgets them. They stay in the store for the next holder.
func (s *Service) Release(ip netip.Addr) { s.dialogs.release(ip) }

// Seated says which device a registration shows to have a UDP flow.
func (s *Service) Seated(binding registrar.Binding) {
	s.env.seats.note(binding.Flow, binding.Sign())
}

// Vacated says that a UDP flow no longer leads to any of the lines that have had it.
func (s *Service) Vacated(flow sip.Flow) { s.env.seats.Put(flow, &seat{vacated: true}) }

// Show publishes a change in a call that this server owns, or has just given up.
func (s *Service) Show(call Call) { s.publisher.show(call) }

// FindRinging calls done with the one of the wanted calls that has rung longest, or with "".
func (s *Service) FindRinging(wanted Search, done func(ident.CallID)) {
	s.searches.start(wanted, s.searches.env.Loop.Now(), done)
}

// Takes reports whether a message is for Receive.
func Takes(message sipgo.Message) bool {
	if request, ok := message.(*sipgo.Request); ok {
		return request.Method == sipgo.SUBSCRIBE || request.Method == sipgo.NOTIFY && !request.To().Params.Has("tag") && sip.Event(request) == summaryEvent
	}
	return message.CSeq().MethodName == sipgo.NOTIFY && strings.HasPrefix(message.From().Params.GetOr("tag", ""), tagPrefix)
}

// Receive handles a message that Takes.
func (s *Service) Receive(message sipgo.Message, flow sip.Flow) {
	switch m := message.(type) {
	case *sipgo.Response:
		s.notifier.answered(m)
	case *sipgo.Request:
		if m.Method == sipgo.SUBSCRIBE {
			s.dialogs.subscribe(m, flow)
		} else {
			s.mailboxes.notified(m, flow)
		}
	}
}

// FromPeer handles another server's message.
func (s *Service) FromPeer(from ident.Incarnation, m Message) {
	switch {
	case s.env.view.Fenced(from):
	case m.Watch != nil:
		s.publisher.watch(from, *m.Watch)
	case m.News != nil && s.board.take(from, m.News):
		for _, mailbox := range m.News.Mailboxes {
			s.notifier.changed(topic{summaryEvent, mailbox})
		}
	case m.Question != nil:
		s.send(from, Message{Answer: new(s.publisher.answer(*m.Question, s.env.former))})
	case m.Answer != nil:
		s.searches.answered(*m.Answer)
	case m.Flash != nil:
		s.dialogs.flash(from, *m.Flash)
	case m.Flashed != nil:
		s.errands.flashed(*m.Flashed)
	}
}
