package owner

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip/registrar"
)

// Between sites a look-up takes as long as a save. So a new call goes by the nearest member's copy, and its first save
// applies only if that was up to date. If it was not, nothing has been stored or sent, and the call begins again.

const (
	// locatedLife is how long the look-up that placed a call is taken for fresh. An INVITE can wait out an outage.
	locatedLife = 100 * time.Millisecond
	// maxEndings bounds what a call keeps for beginning again. Any one of them will usually end it.
	maxEndings = 8
)

// locating is what a call needs for that until it is admitted.
type locating struct {
	request  *sipgo.Request
	exact    bool // It takes no look-up that may be stale.
	premises []registrar.Premise
	endings  []call.Event // What has happened since its INVITE, for the call that may take its place.
}

func (o *Owner) locate(c *hosted, phone call.Phone) {
	answered := false
	answer := func(found peer.Lookup, err error) {
		if !answered && c.rely(found.Premise) {
			answered = true
			o.feed(c, call.Located{Phone: phone, Contacts: found.Contacts, Err: err})
		}
	}
	lookUp := func() {
		o.Locate(phone, func(contacts []registrar.Contact, err error) {
			o.Loop.Post(func() { answer(peer.Lookup{Contacts: contacts}, err) })
		})
		if !c.admitted() && !c.exact {
			o.Store.LocateNearby(o.Directory(), phone, func(found peer.Lookup) { answer(found, nil) })
		}
	}
	in := c.invite
	if in == nil || in.Located == nil || in.Located.Phone != phone || o.Now().Sub(in.At) >= o.Allow(locatedLife, 3) {
		lookUp()
		return
	}
	placedBy := *in.Located
	in.Located = nil
	o.Loop.Post(func() {
		if answer(placedBy, nil); !answered {
			lookUp()
		}
	})
}

// rely reports whether the call may go by a look-up. One with a premise must come before the first save has begun.
func (c *hosted) rely(on registrar.Premise) bool {
	if on == (registrar.Premise{}) {
		return true
	}
	if c.exact || c.admitted() || c.busy {
		return false
	}
	c.premises = append(c.premises, on)
	return true
}

// keepEnding is shown each event of a call that is not admitted.
func (c *hosted) keepEnding(event call.Event) {
	switch event := event.(type) {
	case call.Received:
		if request, is := event.Message.(*sipgo.Request); is && request.IsInvite() {
			return
		}
	case call.FlowFailed, call.HangUp:
	default:
		return
	}
	if len(c.endings) < maxEndings {
		c.endings = append(c.endings, event)
	}
}

// dropDuplicate gives up a call that a repeated INVITE began anew. The messages that it took were for the stored call, which
// dates an answer or a hang-up by their first copies.
func (o *Owner) dropDuplicate(c *hosted) {
	c.queue = slices.Concat(c.endings, c.queue)
	o.drop(c)
}

// beginAgain replaces a call whose first save has found a look-up stale.
func (o *Owner) beginAgain(stale *hosted) {
	staleLookups.Inc()
	stale.queue = nil
	o.drop(stale)
	c := o.open(stale.id, stale.request, stale.invite, stale.emergency)
	c.exact, c.heir, c.queue, c.endings = true, stale.heir, append(c.queue, stale.endings...), stale.endings
	o.run(c)
}
