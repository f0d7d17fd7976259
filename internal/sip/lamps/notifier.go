package lamps

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

var (
	subscriptionsHeld = promauto.NewGauge(prometheus.GaugeOpts{Name: "stayline_subscriptions", Help: "Subscriptions to lamps at this server's addresses."})
	notifications     = promauto.NewCounter(prometheus.CounterOpts{Name: "stayline_notifications_total", Help: "NOTIFY requests for lamps, without their copies."})
)

const (
	// In each paceStep a server sends changesPerStep NOTIFYs for changes, which is 20,000 a second. It sends
	// checksPerStep, 1,000 a second, for inherited lamps that are most likely right, and reads as many mailboxes again.
	paceStep       = 5 * time.Millisecond
	changesPerStep = 100
	checksPerStep  = 5
	// boardPatience is how long a first NOTIFY waits for a server to show its calls. One that has died is fenced by then.
	boardPatience = 500 * time.Millisecond
	// followAfter is the interval between copies from which on the subscriber is looked for.
	followAfter = 2 * txn.T1
)

// delivery is where a subscription's NOTIFYs stand. One is under way at a time, and the next has the latest state.
type delivery struct {
	lamp *lamp // Nil once nothing more is to be sent.
	// shown is what the phone has confirmed, or "" if that is unknown. sent is what is under way.
	shown, sent string
	urgent      bool // It is in the queue of changes.
	// last is the Subscription-State of a NOTIFY that is to be the last.
	last string
	// askers wait for the answer to a NOTIFY that nobody subscribed to.
	askers []asker

	client txn.Client // Its Seq is 0 while none is under way.
	data   []byte
	repeat loop.Timer
}

// asker is a server that has an errand.
type asker struct {
	server ident.Incarnation
	ticket uint64
	answer func()
}

func (d *delivery) unasked() bool { return len(d.askers) > 0 }

// lamp is a topic and those who watch it here.
type lamp struct {
	topic    topic
	watchers []*subscription
	since    time.Time
	// state is "" while it is unknown: for a busy lamp since its last change, and for a mailbox until it is read.
	state string
	reads int // Numbers a mailbox's reads, of which only the last counts.
}

// notifier keeps each subscriber's lamp in line with the board or the mailbox.
type notifier struct {
	*env
	board *board
	// ended is called for a subscription that is over, and silent for one that does not answer.
	ended, silent func(*subscription)

	lamps    map[topic]*lamp
	underWay map[string]*subscription
	// touched has the busy lamps that changed while nobody here watched them, for an heir that is still loading.
	touched [2]map[Phone]struct{}

	changes, checks []*subscription
	rereads         []*lamp
	pace            loop.Timer
}

func newNotifier(e *env, b *board, ended, silent func(*subscription)) *notifier {
	n := &notifier{env: e, board: b, ended: ended, silent: silent, lamps: map[topic]*lamp{}, underWay: map[string]*subscription{}}
	n.touched = [2]map[Phone]struct{}{{}, {}}
	loop.Every(e.Loop, recentFor, func() { n.touched[0], n.touched[1] = map[Phone]struct{}{}, n.touched[0] })
	return n
}

func (n *notifier) attach(sub *subscription) (l *lamp, isNew bool) {
	if l = n.lamps[sub.Topic]; l == nil {
		l, isNew = &lamp{topic: sub.Topic, since: n.Loop.Now()}, true
		n.lamps[sub.Topic] = l
		n.board.watch(sub.Topic.Phone.Tenant)
	}
	l.watchers, sub.lamp = append(l.watchers, sub), l
	return l, isNew
}

// add takes a new subscription. One just like it is for a second key, or is from before a restart and will get 481.
func (n *notifier) add(sub *subscription) {
	l, isNew := n.attach(sub)
	for _, old := range slices.Clone(l.watchers) {
		if old != sub && old.held != nil && old.Subscriber == sub.Subscriber && old.Flow == sub.Flow && old.Dialog.Target == sub.Dialog.Target && old.Event == sub.Event {
			n.confirm(old)
		}
	}
	if isNew || l.state == "" {
		n.changed(l.topic)
	}
}

// inherit takes a subscription of which only its last holder knew what the phone shows. Those that are likely to be
// wrong are told first, and the rest slowly.
func (n *notifier) inherit(sub *subscription, seq uint32) {
	sub.Dialog.Seq = seq
	l, isNew := n.attach(sub)
	_, lately := n.touched[0][l.topic.Phone]
	_, earlier := n.touched[1][l.topic.Phone]
	switch {
	case l.topic.Event == summaryEvent && isNew:
		n.rereads = append(n.rereads, l)
	case l.topic.Event == dialogEvent && (lately || earlier || len(n.board.dialogs(l.topic.Phone)) > 0):
		n.hurry(sub)
	default:
		n.checks = append(n.checks, sub)
	}
	n.wake()
}

// confirm has the state sent even if it has not changed, as after each SUBSCRIBE (RFC 6665 §4.2.1.2).
func (n *notifier) confirm(sub *subscription) {
	n.abandon(sub)
	sub.shown = ""
	n.hurry(sub)
}

// terminate ends a subscription with a last NOTIFY.
func (n *notifier) terminate(sub *subscription, reason string) {
	sub.last = "terminated;reason=" + reason
	n.ended(sub)
	n.confirm(sub)
}

// find returns the first of a topic's watchers that matches, or nil.
func (n *notifier) find(t topic, matches func(*subscription) bool) *subscription {
	if l := n.lamps[t]; l != nil {
		if i := slices.IndexFunc(l.watchers, matches); i >= 0 {
			return l.watchers[i]
		}
	}
	return nil
}

func (n *notifier) finish(sub *subscription) {
	n.drop(sub)
	n.ended(sub)
}

// drop sends nothing more for a subscription.
func (n *notifier) drop(sub *subscription) {
	n.abandon(sub)
	if l := sub.lamp; l != nil {
		if l.watchers = slices.DeleteFunc(l.watchers, func(other *subscription) bool { return other == sub }); len(l.watchers) == 0 {
			delete(n.lamps, l.topic)
		}
	}
	sub.lamp = nil
}

func (n *notifier) abandon(sub *subscription) {
	if sub.repeat.Stop(); n.underWay[sub.id()] == sub {
		delete(n.underWay, sub.id())
	}
	sub.client, sub.data = txn.Client{}, nil
}

func (n *notifier) changed(t topic) {
	l := n.lamps[t]
	if t.Event == dialogEvent {
		n.touched[0][t.Phone] = struct{}{}
	}
	if l == nil {
		return
	}
	if l.state = ""; t.Event == summaryEvent {
		n.read(l)
		return
	}
	for _, sub := range l.watchers {
		n.hurry(sub)
	}
}

func (n *notifier) read(l *lamp) {
	l.reads++
	read := l.reads
	n.readMailbox(l.topic.Phone, func(summary string, err error) {
		n.Loop.Post(func() {
			switch {
			case l.reads != read || len(l.watchers) == 0:
			case err != nil:
				n.Loop.After(retryTime, func() { n.read(l) })
			default:
				l.state = cmp.Or(summary, emptySummary)
				for _, sub := range l.watchers {
					if sub.unasked() && sub.sent != l.state { // Outside a dialog no phone can tell that a late copy is old.
						n.abandon(sub)
					}
					n.hurry(sub)
				}
			}
		})
	})
}

// rereadMailboxes is for when news of a change may have been lost.
func (n *notifier) rereadMailboxes() {
	n.rereads = slices.DeleteFunc(slices.Collect(maps.Values(n.lamps)), func(l *lamp) bool { return l.topic.Event != summaryEvent })
	slices.SortFunc(n.rereads, func(a, b *lamp) int {
		return cmp.Or(cmp.Compare(a.topic.Phone.Tenant, b.topic.Phone.Tenant), cmp.Compare(a.topic.Phone.Extension, b.topic.Phone.Extension))
	})
	n.wake()
}

func (n *notifier) hurry(sub *subscription) {
	if !sub.urgent {
		sub.urgent, n.changes = true, append(n.changes, sub)
		n.wake()
	}
}

func (n *notifier) wake() {
	if !n.pace.Running() {
		n.pace.Start(n.Loop, 0, n.step)
	}
}

func take[T any](queue *[]T, most int) []T {
	taken := (*queue)[:min(most, len(*queue))]
	if *queue = (*queue)[len(taken):]; len(*queue) == 0 {
		*queue = nil
	}
	return taken
}

func (n *notifier) step() {
	if len(n.changes)+len(n.checks)+len(n.rereads) == 0 {
		return
	}
	n.pace.Start(n.Loop, paceStep, n.step)
	for _, sub := range take(&n.changes, changesPerStep) {
		sub.urgent = false
		n.notify(sub)
	}
	for _, sub := range take(&n.checks, checksPerStep) {
		n.notify(sub)
	}
	for _, l := range take(&n.rereads, checksPerStep) {
		n.read(l)
	}
}

// notify sends the lamp's state, unless the phone has it or another NOTIFY is under way.
func (n *notifier) notify(sub *subscription) {
	l, dir := sub.lamp, n.Directory()
	if l == nil || sub.client.Seq != 0 {
		return
	}
	watched := l.topic.Phone
	tenant, _ := dir.Tenant(watched.Tenant)
	if l.state == "" && l.topic.Event == dialogEvent {
		if n.Loop.Now().Sub(l.since) < boardPatience && !n.board.complete(watched.Tenant) || n.board.awaitsHeir(watched) {
			n.Loop.After(paceStep, func() { n.hurry(sub) })
			return
		}
		l.state = dialogElements(watched.Extension, tenant.Domain, slices.DeleteFunc(n.board.dialogs(watched), n.former))
	}
	if l.state == "" || l.state == sub.shown {
		return
	}
	content := txn.Content{Type: l.topic.contentType(), Body: []byte(l.state)}
	if l.topic.Event == dialogEvent {
		content.Body = dialogDocument(watched.Extension, tenant.Domain, sub.Dialog.Seq, l.state)
	}
	switch phone, exists := dir.Phone(watched.Tenant, sub.Subscriber); {
	case !exists || auth.CredentialOf(phone) != sub.Credential:
		sub.last, content = "terminated;reason=rejected", txn.Content{}
		n.ended(sub)
	case uint16(sub.Dialog.Seq) == math.MaxUint16-1: // The epoch's numbers have run out, so the phone must subscribe anew.
		sub.last = "terminated;reason=deactivated"
		n.ended(sub)
	}
	left := max(sub.expires.Sub(n.Loop.Now())/time.Second, 1)
	origin := n.origin(sub.Flow)
	content.Fields = content.Fields.With("Contact", sub.Dialog.Contact(origin)).With("Event", sub.Event).
		With("Subscription-State", cmp.Or(sub.last, "active;expires="+strconv.Itoa(int(left))))
	sub.client, sub.sent = txn.Start(n.Loop.Now(), sipgo.NOTIFY, sub.Dialog.Next(), sub.Flow.Transport), l.state
	sub.client.Insist(n.Loop.Now(), sub.Flow.Transport) // Its connection may be on its way from another server.
	sub.data, n.underWay[sub.id()] = sub.Dialog.Write(origin, dialog.Request{Method: sipgo.NOTIFY, Seq: sub.client.Seq, Content: content}), sub
	notifications.Inc()
	n.transmit(sub)
}

// transmit goes on after a time-out, against RFC 6665 §4.2.2. The fault may have been ours, and the phone would not
// notice until its next refresh that its lamp is dead.
func (n *notifier) transmit(sub *subscription) {
	if !n.seats.lost(&sub.terms) { // Its phone is looked for all the same.
		n.Send(sip.Packet{Flow: sub.Flow, Data: sub.data})
	}
	sub.repeat.Start(n.Loop, sub.client.Deadline().Sub(n.Loop.Now()), func() {
		switch action := sub.client.Tick(n.Loop.Now()); {
		case action != txn.TimedOut:
			if n.transmit(sub); sub.client.Interval >= followAfter && sub.last == "" {
				n.silent(sub)
			}
		case sub.last != "":
			n.drop(sub)
		default:
			n.retryLater(sub)
		}
	})
}

func (n *notifier) retryLater(sub *subscription) {
	n.abandon(sub)
	sub.shown = ""
	sub.repeat.Start(n.Loop, txn.T2, func() { n.hurry(sub) })
}

func (n *notifier) answered(res *sipgo.Response) {
	sub := n.underWay[res.From().Params.GetOr("tag", "")]
	switch {
	case sub == nil || !sub.client.Matches(res):
	case res.IsProvisional():
		sub.client.Provisional()
	case sub.unasked() && sub.sent != sub.lamp.state:
		n.confirm(sub)
	case sub.last != "":
		for _, a := range sub.askers {
			if !passing(res) {
				a.answer()
			}
		}
		n.drop(sub)
	case res.IsSuccess():
		n.abandon(sub)
		if sub.shown = sub.sent; sub.shown != sub.lamp.state {
			n.hurry(sub)
		}
	case passing(res), sub.Dialog.Seq == 1: // The first may have overtaken our 200.
		n.retryLater(sub)
	default:
		n.finish(sub)
	}
}

// passing reports whether a refusal may not hold for a later NOTIFY.
func passing(res *sipgo.Response) bool {
	return res.IsServerError() && res.StatusCode != sipgo.StatusNotImplemented || res.StatusCode == sipgo.StatusRequestTimeout
}
