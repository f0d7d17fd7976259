package owner

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
)

// slowMuting is how long a holder may leave an order to mute unanswered before that is logged.
const slowMuting = 4 * time.Second

const maxWithheld = 64

// muting keeps an end from being told that it is on hold, transferred or cleared while its anchor may still pass
// audio. The order and the message can take different ways, and the order can be lost. Only that end's messages
// wait; the call goes on. They wait for as long as it takes: a holder that answers nobody is replaced.
// Only an emergency call does not wait for a server that cannot be, which may be its holder's standby (bypass.go).
type muting struct {
	unconfirmed bool
	source      netip.AddrPort // The anchor whose audio it passed, if that is known.
	waited      time.Duration  // While this server could send.
	withheld    []call.Message
}

// noteOrder comes before the anchor's spec is replaced. What an earlier owner left at the holder is unknown.
func (a *anchor) noteOrder(spec media.Spec) {
	open := !a.spec.Mute && (a.spec.Anchor.IsValid() || spec.Epoch > 1)
	if open && spec.Mute && !a.unconfirmed {
		if a.unconfirmed = true; !a.rebridging {
			a.source = a.spec.Peer
		}
	}
	a.rebridging = a.rebridging || a.spec.Peer.IsValid() && a.spec.Peer != spec.Peer
}

// withdrawCopies comes before the save of a step that mutes an end. The standbys then drop the anchors that it changes
// while the save is under way, and the end's message waits no longer for them.
func (o *Owner) withdrawCopies(st step) {
	mutes := func(spec media.Spec) bool {
		a := st.call.anchorAt(spec.Anchor)
		return a != nil && spec.Mute && !a.spec.Mute
	}
	if !slices.ContainsFunc(st.anchors, mutes) {
		return
	}
	for _, spec := range st.anchors {
		a, address := st.call.anchorAt(spec.Anchor), o.View.Addresses[spec.Anchor.Addr()]
		switch {
		case a == nil || !mutes(spec) && spec.Peer == a.spec.Peer || o.View.StandbysFor(address) == nil:
		case address.Holder == o.Self:
			o.Copies.Withdraw(spec.Anchor)
		default:
			o.SendPeer(address.Holder, peer.Message{Withdraw: new(spec.Anchor)})
		}
	}
}

func sameEnd(a, b media.Spec) bool {
	return a.Remote.IsValid() && a.Remote == b.Remote || a.WebRTC.On() && a.WebRTC.Secret == b.WebRTC.Secret
}

// withFormer adds the anchors from which ends have just moved, muted, until that is confirmed. A removal has no answer.
func (c *hosted) withFormer(specs []media.Spec) []media.Spec {
	for _, a := range c.anchors {
		listed := func(spec media.Spec) bool { return spec.Anchor == a.spec.Anchor }
		succeeds := func(spec media.Spec) bool { return sameEnd(spec, a.spec) }
		if (!a.spec.Mute || a.spec.Peer.IsValid() || a.ticket != 0) && !slices.ContainsFunc(specs, listed) && slices.ContainsFunc(specs, succeeds) {
			muted := a.spec
			muted.Mute, muted.Peer, muted.PeerOnward, muted.Music = true, netip.AddrPort{}, netip.AddrPort{}, media.Music{}
			muted.Codecs, muted.Prompt, muted.Keys, muted.Tap = media.Codecs{}, media.Prompt{}, media.Keys{}, media.Tap{}
			muted.Track = media.Track{}
			specs = append(specs, muted)
		}
	}
	return specs
}

// tellMuted sends the messages that need wait no longer. Audio passes two anchors, so the other's order is as good.
func (o *Owner) tellMuted(c *hosted) {
	for _, a := range c.anchors {
		if !a.unconfirmed {
			continue
		}
		dry := o.Addresses.Holds(a.source.Addr()) && !o.Copies.Unconfirmed(a.source)
		if source := c.anchorAt(a.source); source != nil {
			dry = !slices.ContainsFunc(c.anchors, func(other *anchor) bool {
				return (other == source || sameEnd(other.spec, source.spec)) && (other.ticket != 0 || other.spec.Peer == a.spec.Anchor)
			})
		}
		former := func(other *anchor) bool { return other != a && other.ticket != 0 && sameEnd(other.spec, a.spec) }
		if (dry || a.ticket == 0) && !slices.ContainsFunc(c.anchors, former) || !a.spec.Mute || a.waited > 0 && o.viewFor(c) != o.View {
			o.stopWithholding(c, a)
		}
	}
}

func (c *hosted) withholds() bool {
	return slices.ContainsFunc(c.anchors, func(a *anchor) bool { return len(a.withheld) > 0 }) || c.findLane((*lane).waits) != nil
}

func (o *Owner) sendToEnd(c *hosted, message call.Message) {
	if a := c.anchorAt(message.Anchor); a != nil && a.unconfirmed {
		copied := slices.ContainsFunc(a.withheld, func(m call.Message) bool { return m.Flow == message.Flow && bytes.Equal(m.Data, message.Data) })
		if !copied && len(a.withheld) < maxWithheld { // The rest are lost, as on any network.
			a.withheld = append(a.withheld, message)
		}
		return
	}
	o.sendInOrder(c, message)
}

func (o *Owner) stopWithholding(c *hosted, a *anchor) {
	withheld := a.withheld
	a.muting = muting{}
	for _, message := range withheld {
		o.sendToEnd(c, message)
	}
	if len(withheld) > 0 {
		o.handOverSoon(c)
	}
}

// handOverSoon goes on with a handover that may have waited for the call's messages.
func (o *Owner) handOverSoon(c *hosted) {
	if c.heir != 0 {
		o.Loop.Post(func() { o.run(c) })
	}
}

// noteSlowMuting is called each answerTime while an order has no answer. It keeps the call from giving up the messages
// that wait, since that would remove their anchor and so let them go.
func (o *Owner) noteSlowMuting(c *hosted) {
	for _, a := range slices.Clone(c.anchors) {
		if !a.unconfirmed || o.Outages.Suspended() {
			continue
		}
		if a.waited += answerTime; a.waited > slowMuting && a.waited <= slowMuting+answerTime {
			o.Log.Warn("a holder has not confirmed that an end is muted", "call", c.id, "epoch", c.epoch, "anchor", a.spec.Anchor)
		}
		if len(a.withheld) > 0 && a.waited > slowMuting && a.waited%slowMuting < answerTime && o.runs(c) {
			o.feed(c, call.Withheld{Anchor: a.spec.Anchor})
		}
	}
}
