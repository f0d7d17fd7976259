package relay

import (
	"cmp"
	"errors"
	"hash/crc32"
	"net/netip"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/latch"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
	"stayline/internal/media/secure"
	"stayline/internal/media/stream"
	"stayline/internal/media/tape"
)

type state uint8

const (
	reserved  state = iota // Waits for an Install. What arrives is parked.
	installed              // Relays.
	resting                // Was removed, and remembers its end in case an Install follows.
	released               // Its address has left. The port stays open, and what arrives is passed on.
)

// anchor is one end's meeting point with the cluster. No goroutine holds two anchors' locks.
// The fields that every packet needs come first, and end within latch.
type anchor struct {
	at netip.AddrPort

	mu sync.Mutex
	// State and spec change under both Relay.mu and mu, so either is enough to read them.
	state        state
	announce     bool // The end's next packet is news.
	hasNews      bool
	urgent       bool // The news is its SRTP sender's, for which the end's audio may wait.
	reopened     bool // It was another holder's, and has yet to take a packet from its end.
	orders       orders
	opened       uint64             // The count of Relay.changes from which it relays.
	srtp         *keying            // Nil for plain RTP.
	answering    *answering         // Nil in an ordinary call.
	seat         *seat              // Likewise.
	conversation *tape.Conversation // Nil unless the call is being recorded here.
	browser      *browser           // Nil without WebRTC.
	quality      packet.Quality
	order        order
	opening      stream.Opening
	ringing      ringing
	unsureUntil  time.Duration // Its end's packets wait for a witness's answer until then.
	heard        time.Duration // When the end's last packet came; 0 for never.
	latch        latch.Latch

	peerName  netip.AddrPort // The first of its present peer's anchors. That end's streams stay the same when a drain moves it.
	spec      media.Spec
	learnt    media.Learnt
	keying    *keying // Outlives a time of plain RTP, so that a key which comes back still refuses what it has had.
	player    *music.Player
	reportAt  time.Duration
	began     time.Duration // When it first heard its end.
	flowing   bool          // By its last report.
	firstAt   time.Duration // When the first packet came to it after it was reopened.
	unfoundAt time.Duration // Since when audio for its end has had nowhere to go.
	absentAt  time.Duration // Since when its Spec has said Absent.

	permit     permit
	allowance  allowance
	awaited    awaited
	receipts   receipts
	reception  media.Reception
	roundTrips packet.RoundTrips

	prompted int // Its calls for a report since the last sweep. Only keepHouse uses it.

	// Under Relay.mu.
	expires   time.Duration
	allocated bool // Its end has never sent to it at another holder.
	// promisedTo is the call for which it was allocated.
	promisedTo ident.CallID
}

// orders are what packets need of a Spec, which is spread over eight cache lines.
type orders struct {
	peer      netip.AddrPort
	call      uint32 // A digest of the id.
	epoch     ident.Epoch
	clockRate uint32
	planned   bool
	deaf      bool // The end gets none of its peer's RTP.
	holds     bool // The peer gets none of the end's.
	unsaved   bool
	absent    bool
	direct    bool
	carrier   bool
	fax       bool
	muxed     bool // The end has RTCP on its RTP port (RFC 5761).
}

func ordersOf(spec *media.Spec) orders {
	return orders{
		peer: spec.Peer, call: crc32.ChecksumIEEE([]byte(spec.Call)), epoch: spec.Epoch, clockRate: spec.ClockRate, direct: spec.Direct, carrier: spec.Carrier, fax: spec.Fax,
		planned: spec.Planned, holds: spec.Holds, unsaved: spec.Unsaved, absent: spec.Absent, deaf: spec.Mute || spec.Music.On, muxed: spec.Remote.IsValid() && spec.RemoteRTCP == spec.Remote || spec.WebRTC.On(),
	}
}

type keying struct {
	in   secure.Receiver
	out  secure.Sender
	name secure.EndName
}

func (a *anchor) install(spec *media.Spec, now time.Duration, change uint64, names *stream.Names) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.setKeys(spec, names); err != nil {
		return err
	}
	old, first := &a.spec, !a.spec.Anchor.IsValid()
	if spec.Peer != old.Peer && spec.Peer != old.PeerOnward {
		a.peerName = spec.Peer
	}
	a.expectBrowser(spec)
	a.latch.Expect(spec)
	if first {
		a.inherit(spec.Learnt, now)
		a.reopened = !a.allocated
	} else if a.heard == 0 && !a.allocated {
		a.latch.Inherit(spec.Learnt, now) // The last holder may have found the source in its last moments.
	}
	resumes := old.Breaks().EndIn(spec.Breaks()) || old.Resumes != spec.Resumes
	if first && a.allocated || !first && resumes {
		a.latch.Loosen(now)
	}
	if spec.Peer.IsValid() || spec.Music.On || spec.Mix.Seated() {
		a.latch.Connect(now)
	}
	if a.state != installed {
		a.opened, a.reportAt = change, now+media.ReportEvery
	}
	a.announce = a.announce || a.state != installed || spec.Epoch != old.Epoch || spec.Owner != old.Owner
	if spec.Awaited != old.Awaited || a.state != installed {
		a.awaited.since, a.awaited.silenced, a.receipts = now, 0, receipts{}
	}
	if !old.Absent {
		a.absentAt = now
	}
	a.followMix(spec)
	a.state, a.spec, a.orders = installed, *spec, ordersOf(spec)
	a.expires = now + reserveTime
	a.learn(now)
	return nil
}

// relays reports whether the anchor works in the worker's pass. One that opens in mid-pass waits for the
// next, in which the packets that its last holder passed on come before those that arrived here.
func (a *anchor) relays(w *worker) bool {
	return a.state == installed && a.opened <= w.changes
}

// gathers reports whether a packet from the end has to wait, because a backlog or a witness's answer may be coming in.
func (a *anchor) gathers(w *worker) bool {
	if a.reopened {
		a.firstAt = cmp.Or(a.firstAt, w.now)
		a.reopened = w.began < a.firstAt+gatherTime
	}
	return a.reopened || w.now < a.unsureUntil
}

// setKeys changes nothing if it fails.
func (a *anchor) setKeys(spec *media.Spec, names *stream.Names) error {
	keys := spec.SRTP
	if keys.Suite == "" {
		a.srtp = nil
		return nil
	}
	remote, remoteErr := secure.ParseKey(keys.Suite, keys.RemoteKey)
	local, localErr := secure.ParseKey(keys.Suite, keys.LocalKey)
	if err := errors.Join(remoteErr, localErr); err != nil {
		return err
	}
	if a.keying == nil {
		a.keying = &keying{}
	}
	a.srtp = a.keying
	a.srtp.name = local.Name()
	a.srtp.in.SetKey(remote)
	a.srtp.out.SetKey(local, names)
	a.srtp.out.Follow(spec.Sending)
	a.heedRestart()
	a.heedSender()
	return nil
}

// heedRestart follows each key or packet that the receiver is given.
func (a *anchor) heedRestart() {
	if a.srtp.in.StartedAfresh() {
		a.srtp.out.Forgotten()
		a.heedSender()
	}
}

func (a *anchor) heedSender() {
	if a.srtp.out.HasNews() {
		a.hasNews, a.urgent = true, true
	}
}

// news changes when there is more to announce.
func (a *anchor) news() [2]bool { return [2]bool{a.hasNews, a.urgent} }

func (a *anchor) isUrgent() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.urgent
}

func (a *anchor) inherit(learnt media.Learnt, now time.Duration) {
	a.learnt, a.awaited.pauses = learnt, learnt.Pauses
	a.latch.Inherit(learnt, now)
	if a.srtp != nil {
		a.srtp.in.Inherit(learnt.Received)
	}
}

// learn brings Learnt up to date, and notes a change as news.
func (a *anchor) learn(now time.Duration) {
	learnt := a.latch.Learnt(now)
	learnt.Pauses = a.awaited.pauses
	if learnt.Received = a.learnt.Received; a.srtp != nil {
		learnt.Received = a.srtp.in.Position()
	}
	if learnt != a.learnt {
		a.learnt, a.hasNews = learnt, true
	}
}
