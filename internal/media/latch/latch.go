// Package latch decides which packets at an anchor are its end's, and so where the end's audio goes
// (RFC 4961, RFC 7362).
//
// The IP addresses of the end's signalling and SDP outrank all others (unnamed.go). Since a whole office may share
// one, a phone does not lose its place by pausing, and after a second gives way only to a source that goes on with its
// RTP stream or holds its SRTP key. A carrier has no neighbours, so a new stream may also follow one that has stopped.
package latch

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"stayline/internal/base/inet"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// settleTime is how long a source must go on after signalling that may have changed it, to be final.
	settleTime = time.Second
	// yieldTime is the silence after which a source that is not yet final gives way to another.
	yieldTime = 100 * time.Millisecond
	// overlapTime is how long an end's old and new streams may run side by side.
	overlapTime = 300 * time.Millisecond
	// renameAfter is the number of packets in a row after which the end is known by a new SSRC.
	// Some ends send DTMF under a second one.
	renameAfter = 25
)

// Latch is one end's source. Times are monotonic. The zero Latch admits nothing.
type Latch struct {
	// The fields that every packet needs come first.
	source     netip.AddrPort
	heard      time.Duration
	stream     stream // The source's.
	otherSSRC  uint8  // Packets in a row from the source that were not of its stream.
	final      bool
	carrier    bool
	ice        bool // Its checks say where the end is, and its SDP does not.
	asymmetric bool // The end may be listening where its SDP asks for audio, which is not at the source.
	unproven   bool // The source is sent nothing.

	changed time.Duration // When the source last stopped being final.
	began   time.Duration // When its stream won the latch.
	resumes uint32        // The Spec's.
	guarded bool          // The end may have neighbours, and no key to tell it from them.
	former  stream        // That of the last final source, which may always come back.
	// displaced lost the latch by being silent, and may come back. outgoing was the source before the SDP changed.
	// ousted was the source before this one.
	displaced, outgoing, ousted    netip.AddrPort
	shunned                        Speakers
	fax                            faxStream
	translated                     media.Translated
	vetting                        vetting
	signal                         netip.Addr
	aliases                        [media.MaxAliases]netip.Addr
	remote, remoteRTCP, sourceRTCP netip.AddrPort
}

// PerPacket is the size of the fields that every packet needs.
const PerPacket = unsafe.Offsetof(Latch{}.changed)

type stream struct {
	known, counted bool  // An inherited stream has an SSRC, but no sequence number yet.
	run            uint8 // Its latest packets in sequence. It stays once it has reached steadyRun.
	ssrc           uint32
	sequence       uint16
}

// after returns the stream of which p is the latest packet.
func (s stream) after(p packet.RTP) stream {
	run := uint8(1)
	if s.ssrc == p.SSRC() && (s.steady() || p.Sequence() == s.sequence+1) {
		run = min(s.run+1, steadyRun)
	}
	return stream{true, true, run, p.SSRC(), p.Sequence()}
}

func (s stream) steady() bool { return s.run == steadyRun }

func (s stream) continuedBy(p packet.RTP) bool {
	return s.known && s.ssrc == p.SSRC() && (!s.counted || int16(p.Sequence()-s.sequence) > 0)
}

// Expect takes what signalling says about the end, and forgets a source that no longer fits it.
func (l *Latch) Expect(spec *media.Spec) {
	if l.ice = spec.WebRTC.On(); l.ice {
		l.signal = spec.SignalIP
		return
	}
	moved, unnamed := l.remote.IsValid() && spec.Remote != l.remote, l.unnamed() && spec.Translated != media.Untranslated
	l.signal, l.aliases, l.remote, l.remoteRTCP, l.carrier = spec.SignalIP, spec.Aliases, spec.Remote, spec.RemoteRTCP, spec.Carrier
	l.translated = spec.Translated
	if moved || !unnamed && !l.fitsSignalling(l.source) {
		l.vetting.challengers = challengers{}
		*l = Latch{
			outgoing: cmp.Or(l.source, l.outgoing), shunned: l.shunned, vetting: l.vetting, translated: l.translated,
			signal: l.signal, aliases: l.aliases, remote: l.remote, remoteRTCP: l.remoteRTCP, carrier: l.carrier,
		}
	}
	l.resumes, l.guarded = spec.Resumes, !spec.Carrier && spec.SRTP.Suite == ""
	l.latch(l.source, l.stream)
}

func (l *Latch) latch(source netip.AddrPort, s stream) {
	l.source, l.stream = source, s
	l.unproven = l.lacksEvidence()
	l.asymmetric = l.carrier && source != l.remote || l.guarded && l.unnamed() && !l.mayBeTemporary(source.Addr())
}

// speaker is a stream by its IP address and SSRC. The zero speaker is nobody.
type speaker struct {
	ip   netip.Addr
	ssrc uint32
}

// Speakers are the streams of a port's last few calls, newest first.
type Speakers [4]speaker

func (s *Speakers) has(from netip.AddrPort, ssrc uint32) bool {
	return slices.Contains(s[:], speaker{from.Addr(), ssrc})
}

// With adds a stream in place of the oldest.
func (s Speakers) With(from netip.AddrPort, ssrc uint32) Speakers {
	if !s.has(from, ssrc) {
		copy(s[1:], s[:])
		s[0] = speaker{from.Addr(), ssrc}
	}
	return s
}

// Speakers returns those that the port's next call should Shun.
func (l *Latch) Speakers() Speakers { return l.shunned.With(l.source, l.stream.ssrc) }

// Shun refuses the streams of the port's last calls, whose ends may not know that those are over. Only the very
// address in the SDP, or the SRTP key, outweighs that.
func (l *Latch) Shun(s Speakers) { l.shunned = s }

// Loosen says that the end may now start a new stream from a new port, as after a hold that outlasted
// its NAT's mapping.
func (l *Latch) Loosen(now time.Duration) {
	if l.Settled() {
		l.former = l.stream
	}
	l.final, l.changed = false, now
	l.vetting.forgetSilent(now)
}

func (l *Latch) fitsSignalling(from netip.AddrPort) bool {
	return from.Port() != 0 && (l.names(from.Addr()) || l.hasSDPsPort(from) && l.mayBeTemporary(from.Addr()))
}

// mayBeTemporary reports whether the address could be a phone's newer one (RFC 8981), while its connection keeps the old.
func (l *Latch) mayBeTemporary(ip netip.Addr) bool {
	return !l.carrier && !l.ice && ip.Is6() && ip.IsGlobalUnicast() && netip.PrefixFrom(l.signal, 64).Contains(ip)
}

// names reports whether the end's signalling has the address.
func (l *Latch) names(ip netip.Addr) bool {
	return ip == l.signal || ip == l.remote.Addr() || ip == l.remoteRTCP.Addr() || slices.Contains(l.aliases[:], ip)
}

// fit ranks a source by its likeness to the SDP. Many NATs keep the port.
func (l *Latch) fit(from netip.AddrPort) int {
	switch {
	case from == l.remote:
		return 2
	case from.Port() == l.remote.Port():
		return 1
	}
	return 0
}

// AdmitRTP reports whether a packet is the end's, and follows its source if so. Proven says that SRTP
// authenticated it as the newest of its stream, or that it is from the anchor that the SDP names.
func (l *Latch) AdmitRTP(from netip.AddrPort, p packet.RTP, proven bool, now time.Duration) bool {
	if from != l.source && !l.move(from, p, proven, now) {
		return false
	}
	l.heard = now
	l.final = l.final || now-l.changed >= settleTime
	if p.SSRC() != l.stream.ssrc {
		if l.otherSSRC++; l.otherSSRC < renameAfter {
			return true
		}
	}
	l.stream, l.otherSSRC = l.stream.after(p), 0
	return true
}

// move gives the latch to another source, if its packet makes a good enough claim.
func (l *Latch) move(from netip.AddrPort, p packet.RTP, proven bool, now time.Duration) bool {
	if !l.Considers(from) || !proven && from != l.remote && (l.shunned.has(from, p.SSRC()) || !l.names(from.Addr()) && !l.mayClaim(from, p, now)) {
		return false
	}
	v, next := &l.vetting, stream{}.after(p)
	v.first = cmp.Or(v.first, now)
	switch {
	case proven:
		v.doubted = false
	case l.stream.continuedBy(p):
	case l.former.continuedBy(p):
		l.final, l.displaced = true, netip.AddrPort{}
	default:
		c := v.challengers.note(from, p, l.source.IsValid() && now-l.began < yieldTime, now)
		if !l.yieldsTo(c, now) {
			return false
		}
		returns, doubted := from == l.displaced, v.doubts(now)
		// A doubted source has had audio, and so knows the port. It gets no second chance.
		if l.displaced = (netip.AddrPort{}); !returns && !doubted && !l.carrier && now-l.heard >= yieldTime {
			l.displaced = l.source
		}
		l.final, l.changed, l.began, v.doubted = returns || doubted, now, now, false
		next, l.ousted, *c = c.stream, l.source, challenger{}
	}
	if l.former.ssrc == p.SSRC() {
		l.former = stream{}
	}
	l.latch(from, next)
	return true
}

// yieldsTo is the rule for a source that has neither the key nor the end's stream.
func (l *Latch) yieldsTo(c *challenger, now time.Duration) bool {
	better, silent := l.fit(c.from)-l.fit(l.source), now-l.heard >= yieldTime
	switch named := l.names(c.from.Addr()); {
	case l.source.IsValid() && named != l.names(l.source.Addr()) && !l.ice:
		return named || c.stream.steady() && l.mayHaveRestartedAt(c.from)
	case !named && !l.source.IsValid() && !l.vetting.wary && l.isQuietEnd(c.from, now):
		return true
	case !named && !c.stream.steady():
		return false
	case !named && l.source.IsValid() && !l.inPool(l.source) && better >= 0 && l.startedInPool(c.from, l.vetting.connected):
		return true
	case !l.source.IsValid():
		return c.stream.steady() || !l.vetting.wary || c.from == l.remote
	case better > 0 && (l.carrier || l.source == l.outgoing):
		return true
	case !c.stream.steady():
		return false
	case l.vetting.doubts(now):
		return better >= 0
	case c.from == l.displaced:
		return named || l.inPool(c.from) || !l.inPool(l.source)
	case l.carrier:
		leftOver := c.rival && better < 0 && (c.from == l.ousted || l.heard-l.began >= settleTime)
		return silent && !leftOver
	case l.final:
		return false
	}
	if better > 0 || !l.stream.steady() {
		return better > 0 || silent
	}
	succeeds := silent && l.heard-c.began < overlapTime
	return succeeds && (l.resumed() || better == 0 && l.source == l.outgoing)
}

// resumed reports whether the source's stream is from before a hold. It can come back, so it loses nothing by giving way.
func (l *Latch) resumed() bool { return l.former.known && l.former.ssrc == l.stream.ssrc }

// Settled reports whether the source keeps the latch through any silence. Learnt changes when it does.
func (l *Latch) Settled() bool {
	return l.final || l.stream.steady() && !l.resumed() && l.source != l.outgoing
}

// AdmitRTCP is AdmitRTP for RTCP, which has a NAT mapping of its own.
func (l *Latch) AdmitRTCP(from netip.AddrPort, p packet.RTCP) bool {
	direct := l.carrier || !l.source.IsValid() || l.source == l.remote // No NAT is known to change its ports.
	sameEnd := l.ice || from == l.sourceRTCP || from == l.remoteRTCP && direct || l.stream.known && p.SSRC() == l.stream.ssrc
	vacant := l.fitsSignalling(from) && !l.vetting.wary && !l.source.IsValid() && !l.sourceRTCP.IsValid() && !l.shunned.has(from, p.SSRC())
	if !l.Considers(from) || !sameEnd && !vacant {
		return false
	}
	l.sourceRTCP = from
	return true
}

// Source returns where the end's RTP comes from, and its SSRC; the address is unset until one is latched.
func (l *Latch) Source() (netip.AddrPort, uint32) { return l.source, l.stream.ssrc }

// Target returns where to send RTP or RTCP; unset if nowhere.
func (l *Latch) Target(kind packet.Kind) netip.AddrPort {
	source, asked := l.ports(kind)
	if source.IsValid() && !l.unproven {
		return *source
	}
	return l.ifPlausible(*asked)
}

// SecondTarget returns where to send a copy; usually nowhere. A carrier that sends from another port than its SDP's
// either listens on its SDP's, or is behind a NAT and reached only at its source. No packet tells which.
// And an unnamed source may be a stranger, who is not to keep a silent end from hearing.
func (l *Latch) SecondTarget(kind packet.Kind) netip.AddrPort {
	if kind == packet.IsRTP && !l.asymmetric || kind != packet.IsRTP && !l.carrier {
		return netip.AddrPort{}
	}
	source, asked := l.ports(kind)
	if !source.IsValid() || *source == *asked || l.unproven {
		return netip.AddrPort{}
	}
	return l.ifPlausible(*asked)
}

func (l *Latch) ports(kind packet.Kind) (source, asked *netip.AddrPort) {
	if kind == packet.IsRTCP && !l.ice {
		return &l.sourceRTCP, &l.remoteRTCP
	}
	return &l.source, &l.remote
}

func (l *Latch) ifPlausible(asked netip.AddrPort) netip.AddrPort {
	if asked.Port() == 0 || !plausible(asked.Addr(), l.signal) {
		return netip.AddrPort{}
	}
	return asked
}

// plausible reports whether audio may go to an address on the word of the SDP alone. An address that is
// more private than the signalling's is behind the end's NAT, and here would be some machine of ours.
func plausible(asked, signal netip.Addr) bool {
	switch {
	case !asked.IsValid():
		return false
	case asked == signal:
		return true
	case asked.IsLoopback() || signal.IsLoopback():
		return asked.IsLoopback() && signal.IsLoopback()
	case inet.BehindNAT(asked):
		return inet.BehindNAT(signal)
	}
	return asked.IsGlobalUnicast() && (asked.Is6() || asked.As4()[0] != 0)
}
