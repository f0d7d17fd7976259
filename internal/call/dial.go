package call

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/sdp"
)

const (
	// How long an end may leave our INVITE without any response when there is somewhere else to try. A phone
	// may first have to reconnect.
	hostPatience  = 4 * time.Second
	phonePatience = 8 * time.Second
)

// look asks, or asks again, where a branch's phone or host is.
func (s *step) look(b *branch) {
	if s.expired(&b.askAt); !b.askAt.IsZero() {
		return
	}
	b.askAt = s.Now.Add(askAgain)
	if b.Target.Kind == routing.Phone {
		s.locate(Phone{b.Target.Tenant, b.Target.Name})
	} else {
		host, _ := hostOf(b.Target.Name)
		s.out.Resolve = append(s.out.Resolve, host)
	}
}

func (s *step) locate(phone Phone) {
	if !slices.Contains(s.out.Locate, phone) {
		s.out.Locate = append(s.out.Locate, phone)
	}
}

// hostOf returns the host of a provisioned URI, with its port if it has one or is not reached on the usual one.
func hostOf(text string) (string, sip.Transport) {
	var uri sipgo.Uri
	_ = sipgo.ParseUri(text, &uri) // The directory has checked it.
	transport := sip.ParseTransport(uri.UriParams.GetOr("transport", ""))
	if uri.IsEncrypted() {
		transport = sip.TLS
	}
	if uri.Port == 0 && transport == sip.UDP {
		return uri.Host, transport
	}
	return net.JoinHostPort(uri.Host, strconv.Itoa(cmp.Or(uri.Port, int(transport.DefaultPort())))), transport
}

func withoutPort(host string) string {
	if name, _, err := net.SplitHostPort(host); err == nil {
		return name
	}
	return host
}

func (s *step) resolved(e Resolved) {
	if s.Hunt == nil {
		return
	}
	for _, b := range s.Hunt.Branches {
		if !b.Looking || b.Target.Kind != routing.URI {
			continue
		}
		if host, transport := hostOf(b.Target.Name); host == e.Host {
			b.Looking, b.askAt = false, time.Time{}
			for _, remote := range e.Remotes {
				b.Flows = append(b.Flows, sip.Flow{Transport: transport, Local: s.Home, Remote: remote})
			}
		}
	}
}

func (s *step) located(e Located) {
	for _, l := range s.Legs {
		if l.phone() == e.Phone && e.Err == nil {
			s.relocate(l, e.Contacts)
		}
	}
	if s.Hunt == nil {
		return
	}
	for i, b := range s.Hunt.Branches {
		if !b.Looking || b.Target.Kind != routing.Phone || e.Phone != (Phone{b.Target.Tenant, b.Target.Name}) {
			continue
		}
		b.Looking, b.askAt = false, time.Time{}
		if e.Err != nil {
			b.fail(routing.Unavailable)
		}
		for _, contact := range e.Contacts {
			s.dialPhone(i, e.Phone, contact)
		}
	}
}

func (s *step) dialPhone(i int, phone Phone, contact registrar.Contact) {
	b := s.Hunt.Branches[i]
	// A device rings once however many groups lead to it, and a group does not ring the caller's own phone.
	if s.findLeg(func(l *leg) bool {
		return l.phone() == phone && (l.calling() && l.Device == contact.Device || b.Grouped && l.ID == s.Hunt.For)
	}) != nil {
		return
	}
	flows := s.ways(contact.Flows)
	if len(flows) == 0 || s.LastLeg >= maxLegs {
		return
	}
	tenant, _ := s.Directory.Tenant(phone.Tenant)
	l := s.dial(i, routing.Party{Tenant: phone.Tenant, Extension: phone.Extension}, flows[0])
	l.Spare, l.Device, l.Guessed = flows[1:], contact.Device, !slices.Contains(contact.Flows, l.Flow)
	if l.Guessed {
		l.Life.Reroute()
		l.leaveProxy(contact.Flows[0].Local.Addr())
	}
	l.Target, l.Remote = contact.URI, "<"+sipURI(phone.Extension, tenant.Domain)+">"
}

func (s *step) dialOutside(i int, flow sip.Flow) {
	b := s.Hunt.Branches[i]
	if s.LastLeg >= maxLegs {
		return
	}
	l := s.dial(i, routing.Party{Tenant: b.Target.Tenant, Number: b.Target.Name, Feature: b.Target.Feature}, flow)
	if b.Target.Kind == routing.URI {
		host, _ := hostOf(b.Target.Name)
		l.Target, l.Dial = b.Target.Name, withoutPort(host)
	} else {
		trunk, _ := s.Directory.Trunk(b.Target.Trunks[b.Next-1])
		l.Target = sipURI(routing.ForTrunk(trunk, b.Target.Name), cmp.Or(trunk.Domain, trunk.Host))
		l.Trunk, l.Dial = trunk.Name, withoutPort(trunk.Host)
	}
	l.Remote = "<" + l.Target + ">"
	if flow.Transport == sip.UDP {
		l.Dial = ""
	}
}

func (s *step) dial(i int, party routing.Party, flow sip.Flow) *leg {
	l := s.addLeg(preparing, party, flow)
	l.Branch, l.Ours, l.CallID = i, true, s.newCallID()
	return l
}

func (s *step) newCallID() string { return fmt.Sprintf("%016x%08x", s.Rand.Uint64(), s.Rand.Uint32()) }

// prepareInvites fixes the first INVITE of each leg that has its anchor, so that the save holds enough to
// repeat or cancel it.
func (s *step) prepareInvites() {
	h := s.Hunt
	if h == nil || !s.leg(h.For).Anchor.IsValid() || s.leg(h.For).Life.Missing {
		return
	}
	if !h.gather.IsZero() && (slices.ContainsFunc(h.Branches, func(b *branch) bool { return b.Looking }) ||
		s.findLeg(func(l *leg) bool { return l.State == preparing && !l.Anchor.IsValid() }) != nil) {
		return
	}
	for _, l := range s.Legs {
		if l.State == preparing && l.Anchor.IsValid() {
			s.prepareInvite(l, s.leg(h.For))
			h.gather = time.Time{}
		}
	}
}

func (s *step) prepareInvite(l, waiting *leg) {
	l.State, s.out.Save = ringing, true
	l.Out = &outgoing{URI: l.Target, Fields: s.present(l, waiting.Party), Hops: s.Hunt.Hops, Unsent: true, SentBy: s.advertised(l.Flow.Local)}
	l.Out.Method, l.Out.Seq = sipgo.INVITE, l.Next()
	if s.Hunt.Branches[l.Branch].Target.Emergency {
		l.Out.Location = s.Hunt.Location.Document
	}
	codecs := waiting.Heard.Codecs
	if waiting.State == up {
		// The waiting end can be offered another codec, if the new one has none of those in use.
		codecs = waiting.accepts().With(sdp.Codecs{sdp.PCMU, sdp.PCMA})
	}
	if len(codecs) == 0 && (l.Flow.Transport != sip.UDP || waiting.Flow.Transport != sip.UDP) {
		// Without an offer, the callee's audio would wait for two ACKs, and one that dies with its connection for the phone's return.
		codecs = sdp.Common
	}
	if len(codecs) > 0 {
		l.Out.Offer = s.describe(l, s.firstOffer(l), codecs, waiting.Heard.Ptime)
		l.Out.Version = s.version(l, &l.Out.Offer)
	}
}

// releaseInvites sends the prepared INVITEs, unless the save must first tell how many calls there are.
func (s *step) releaseInvites() {
	if s.out.Save && s.needsCount() {
		s.counting = true
	}
	for _, l := range s.Legs {
		if l.Out == nil || !l.Out.Unsent || s.counting {
			continue
		}
		l.Out.Unsent, l.Checked = false, true
		s.startInvite(l)
		switch b := s.Hunt.Branches[l.Branch]; {
		case len(b.Flows) > 0 || b.Next < len(b.Target.Trunks):
			l.Out.GiveUp = s.Now.Add(hostPatience)
		case l.isPhone():
			if to, _ := routing.Fallback(s.Directory, b.Target, routing.Unreachable); to != "" {
				l.Out.GiveUp = s.Now.Add(phonePatience)
			}
		}
	}
}
