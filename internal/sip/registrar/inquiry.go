package registrar

import (
	"fmt"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	inquiryBranch = "z9hG4bK.occupant."
	// maxLines is the most that one phone is taken to have. More are a proxy's.
	maxLines = 16
)

// inquiry asks who answers for a seat's lines, after a sign of a stranger that proves nothing by itself. Anybody can forge a
// request, but only the device that has the flow can answer ours.
type inquiry struct {
	id       string
	stranger Sign
}

// Sighting is what a request shows of its sender, before any authentication.
type Sighting struct {
	flow   sip.Flow
	domain string
	sign   Sign
}

// SightingOf reports whether a request may tell of another device on its flow. It may be called from any goroutine.
func SightingOf(request *sipgo.Request, flow sip.Flow) (_ Sighting, tells bool) {
	if flow.Transport != sip.UDP || request.To().Params.Has("tag") {
		return Sighting{}, false
	}
	from := &request.From().Address
	sign := SignOf(request, flow, "", sip.User(*from))
	return Sighting{flow, strings.ToLower(from.Host), sign}, sign.SentBy != ""
}

// Notice takes a Sighting. A phone whose NAT has given it another's port may not register again for an hour.
func (r *Registrar) Notice(seen Sighting) {
	s, dir := r.seats[seen.flow], r.cfg.Directory()
	if s == nil {
		return
	}
	tenant, _ := dir.TenantByDomain(seen.domain)
	seen.sign.Tenant = tenant.Name
	if _, exists := dir.Phone(tenant.Name, seen.sign.Extension); exists && !s.device.Has(seen.sign) && !s.device.Made(seen.sign) {
		r.inquire(s, &inquiry{stranger: seen.sign})
	}
}

func (r *Registrar) inquire(s *seat, q *inquiry) {
	if s.inquiry != nil || len(s.entries) > maxLines {
		return
	}
	s.inquiry, q.id = q, fmt.Sprintf("%016x", r.cfg.Rand.Uint64())
	contact := s.entries[0].URI
	r.ask(s, txn.T1, sip.Lone{
		Method: sipgo.OPTIONS, Target: contact, SentBy: s.flow.Local, Branch: inquiryBranch + q.id,
		From: "sip:keepalive@" + s.flow.Local.String(), To: contact, CallID: q.id, Seq: 1,
	}.Bytes())
}

// ask repeats the request until it is answered. The seat has no other inquiry until the time for that is over.
func (r *Registrar) ask(s *seat, wait time.Duration, request []byte) {
	if wait > txn.T2 || r.seats[s.flow] != s {
		s.inquiry = nil
		return
	}
	if s.inquiry.id != "" {
		r.cfg.Send(sip.Packet{Flow: s.flow, Data: request})
	}
	r.cfg.Loop.After(wait, func() { r.ask(s, 2*wait, request) })
}

// Awaits reports whether a message is a response for Answered.
func Awaits(message sipgo.Message) bool {
	_, isResponse := message.(*sipgo.Response)
	return isResponse && strings.HasPrefix(message.Via().Params.GetOr("branch", ""), inquiryBranch)
}

// Answered ends the bindings of a device for which a stranger has answered.
func (r *Registrar) Answered(answer *sipgo.Response, flow sip.Flow) {
	s := r.seats[flow]
	if s == nil || s.inquiry == nil || s.inquiry.id == "" || s.inquiry.id != answer.CallID().Value() || answer.IsProvisional() {
		return
	}
	q := s.inquiry
	if q.id = ""; q.showsStranger(s, answer) {
		r.vacate(s)
	}
}

func (q *inquiry) showsStranger(s *seat, answer *sipgo.Response) bool {
	contacts := sip.Contacts(&answer.MessageData)
	if len(contacts) != 1 {
		return false
	}
	named := &contacts[0].Address
	return shortHash((&sipgo.ViaHeader{Host: named.Host, Port: named.Port}).SentBy()) == q.stranger.SentBy &&
		!slices.ContainsFunc(s.entries, func(e *entry) bool { return e.mayBeAt(named) })
}

// mayBeAt reports whether a contact could be the binding's device's. One that has registered its public address has a private one too.
func (b *Binding) mayBeAt(named *sipgo.Uri) bool {
	var own sipgo.Uri
	return sipgo.ParseUri(b.URI, &own) != nil || own.Host == named.Host && own.Port == named.Port || b.SentBy == "" && (named.User == "" || named.User == own.User)
}
