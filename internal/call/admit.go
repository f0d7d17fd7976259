package call

import (
	"cmp"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/codes"
	"stayline/internal/call/leg"
	"stayline/internal/call/path"
	"stayline/internal/call/queue"
	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/privacy"
)

// Place returns the phone that a trunk's call will most likely ring.
func Place(dir directory.Directory, caller auth.Caller, req *sipgo.Request) (Phone, bool) {
	if caller.Trunk == "" {
		return Phone{}, false
	}
	_, meant := route(dir, caller, req)
	target := meant.Target
	if len(target.Members) > 0 {
		target = routing.Follow(dir, target.Tenant, target.Members[0])
	}
	return Phone{Tenant: target.Tenant, Extension: target.Name}, target.Kind == routing.Phone
}

// route returns who is calling, and what.
func route(dir directory.Directory, caller auth.Caller, req *sipgo.Request) (routing.Party, routing.Meaning) {
	from, dialled := sip.User(req.From().Address), sip.User(req.Recipient)
	wish := privacy.Asked(req)
	party := routing.Party{Withheld: wish.Number, Nameless: wish.Name && !wish.Number, KeepsName: wish.Number && !wish.Name}
	if caller.Trunk == "" {
		party.Tenant, party.Extension = caller.Tenant, caller.Extension
		meant := routing.Read(dir, caller.Tenant, dialled)
		if meant.Code.Kind != routing.NoCode {
			meant.Target = meant.Code.Target(dir, caller.Tenant)
		}
		if meant.Withheld {
			party.Withheld, party.KeepsName = true, false
		}
		return party, meant
	}
	trunk, _ := dir.Trunk(caller.Trunk)
	if trunk.IsFeatureServer() {
		tenant, allowed := auth.Served(dir, trunk, req)
		if !allowed {
			return party, routing.Meaning{Target: routing.Refuse(routing.Barred)}
		}
		party.Tenant, party.Feature, party.Name = tenant, true, callerName(req, trunk)
		if _, isPhone := dir.Phone(tenant, from); !isPhone {
			from = routing.FromTrunk(trunk, from)
		}
		party.Number = plainText(from)
		return party, routing.Meaning{Target: routing.Dial(dir, tenant, dialled)}
	}
	tenant, target := inbound(dir, trunk, req, dialled)
	party.Tenant, party.Number, party.Name = tenant, plainText(routing.FromTrunk(trunk, from)), callerName(req, trunk)
	return party, routing.Meaning{Target: target}
}

// inbound routes a carrier's call by the header that its trunk names, if that has one of our numbers.
func inbound(dir directory.Directory, trunk directory.Trunk, req *sipgo.Request, addressed string) (tenant string, target routing.Target) {
	to := sip.User(req.To().Address)
	switch trunk.CalledNumber {
	case directory.CalledInTo:
		tenant, target = routing.Inbound(dir, trunk, to, "")
	case directory.CalledInHeader:
		if called, given := sip.Address(req, "P-Called-Party-ID"); given {
			tenant, target = routing.Inbound(dir, trunk, sip.User(called), "")
		}
	}
	if tenant != "" {
		return tenant, target
	}
	// A carrier with which we register may address our Contact, and give the number only in To.
	return routing.Inbound(dir, trunk, addressed, to)
}

// hiddenNumber returns that of a carrier's caller who withholds it.
func (s *step) hiddenNumber(caller *leg.Leg, req *sipgo.Request) string {
	if !caller.Party.Withheld || caller.Trunk == "" {
		return ""
	}
	trunk, _ := s.Directory.Trunk(caller.Trunk)
	var users []string
	for _, header := range []string{"P-Asserted-Identity", "Remote-Party-ID", "From"} {
		for _, item := range sip.Items(strings.Join(sip.Values(req, header), ",")) {
			if _, uri, given := sip.NameAddress(item); given && !privacy.Anonymous(uri) {
				users = append(users, plainText(routing.FromTrunk(trunk, sip.User(uri))))
			}
		}
	}
	for _, user := range users {
		if user != "" && strings.Trim(user, "+0123456789") == "" {
			return user
		}
	}
	return cmp.Or(users...)
}

func (s *step) invited(e Invited) {
	req := e.Request
	party, meant := route(s.Directory, e.Caller, req)
	target := meant.Target
	l := s.addLeg(leg.Ringing, party, path.Path{Flow: e.Flow})
	l.Trunk = e.Caller.Trunk
	s.On(l).Invited(req)
	pickup := pickupIn(req, party, meant, s.Now)
	s.Pair[0], s.Emergency = l.ID, target.At(s.Now).Emergency && s.exemptFromChecks(req, target)
	s.open(s.env, e.At, s.Epoch, l, target, sip.User(req.Recipient))
	s.Record.HiddenFrom, l.Place.Passed = s.hiddenNumber(l, req), s.passedIn(req, l)
	tenant, _ := s.Directory.Tenant(party.Tenant)
	s.Music = tenant.Music

	hops := 70
	if header := req.MaxForwards(); header != nil {
		hops = int(min(header.Val(), 70))
	}
	offer, refusal := s.ReadOffer(req)
	if refusal.Status == sipgo.StatusUnsupportedMediaType && s.exemptFromChecks(req, target) && !leg.MayHideOffer(&req.MessageData) {
		refusal = leg.Reply{} // It goes on as one without an offer.
	}
	offer.Codecs = offer.Codecs.Only(s.TrunkOf(l).Codecs)
	plain := s.EncryptionOf(l).Refusal(e.Flow.Transport, offer)
	switch {
	case refusal.Status == sipgo.StatusNotAcceptableHere:
		s.end(routing.Incompatible, s.Now)
	case refusal.Status != 0:
		l.In.Fields = refusal.Fields
		s.end(routing.Failure{Status: refusal.Status, Cause: "bad_request"}, s.Now)
	case s.isDisabled(l.Trunk) && !s.exemptFromChecks(req, target) && !s.mayBeCallBack(l, req, target):
		s.end(routing.Unavailable, s.Now)
	case hops <= 1:
		s.end(routing.Failure{Status: sipgo.StatusTooManyHops, Cause: routing.Loop.Cause}, s.Now)
	case plain.Status != 0 && !s.exemptFromChecks(req, target):
		s.end(plain, s.Now)
	case sip.Value(req, "Replaces") != "" && pickup == nil:
		s.end(routing.Barred, s.Now) // Only a phone may take a call over by INVITE, and only one that rings here.
	default:
		s.Excused = plain.Status != 0
		l.In.TakeFirst(s.On(l), req, offer)
		ambiguous := meant.PicksUp && target.Emergency && s.Emergency
		if ambiguous && !s.Excused && !l.Deaf() {
			s.startScript(l, choiceFor(meant), target, &dialler{Hops: hops - 1, Location: locationIn(req)})
			return
		}
		if status, is := queue.Codes[meant.Code.Kind]; is {
			s.startScript(l, program{Login: &queue.Login{Status: status}}, target, &dialler{})
			return
		}
		if target.Kind == routing.Setting {
			s.startScript(l, program{Change: &codes.Change{Code: meant.Code}}, target, &dialler{})
			return
		}
		if pickup != nil && !s.Excused && !ambiguous {
			s.Pickup = pickup
			return
		}
		s.startHunt(l, target, hops-1, diversionsOf(req, e.Caller))
		trunk := s.TrunkOf(l)
		if s.Hunt.Signed, s.Hunt.Location = signatureIn(req, trunk), locationIn(req); trunk.Verify {
			s.startVerifying(req, l, target.Number)
		}
	}
}
