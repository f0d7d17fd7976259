package registrar

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

const (
	// grace covers a refresh that is sent at the last moment and repeated once.
	grace = time.Second
	// shortestGrant is as far as a grant is shortened. Some phones refresh 5 s ahead.
	shortestGrant = 10 * time.Second
	// flowTimer asks phones that know RFC 5626 for keep-alives this often, which is how soon they notice a dead flow.
	flowTimer = "25"
)

// Handle serves a REGISTER. It never answers 503, after which some phones stay away for minutes: what cannot
// be stored is left unanswered, and the phone sends it again.
func (r *Registrar) Handle(message *sipgo.Request, flow sip.Flow) {
	r.collect()
	held := r.holding(flow.Local.Addr())
	if held == nil || r.waiting[transactionOf(message, flow)] { // In a stampede most requests are retransmissions.
		return
	}
	now := r.cfg.Loop.Now()
	who, challenge := r.cfg.Guard.Check(now, r.cfg.Directory(), message, flow)
	if challenge != nil {
		r.noteChallenge(message, flow)
		r.cfg.Send(*challenge)
		if seen, tells := SightingOf(message, flow); tells {
			r.Notice(seen)
		}
		return
	}
	req, fault := readRequest(now, message, flow, who, r.recognise(flow, SignOf(message, flow, who.Tenant, who.Extension)))
	p := r.phones[req.path]
	req.Replier = sip.NewReplier(message, flow)
	if fault != nil {
		r.refuse(req, fault)
		return
	}
	r.offerPush(req, who.Tenant)
	if flow.Transport.Reliable() && r.cfg.Flows != nil {
		for i := range req.contacts {
			req.contacts[i].Sequence = r.cfg.Flows.Sequence(flow)
		}
	}
	if !p.unchanged(req) {
		r.store(held, req)
		return
	}
	fromMemory.Inc()
	p.find(&req.contacts[0].Binding).unchecked = now
	r.grant(p, req)
}

// unchanged reports whether a refresh can be granted from memory. Had the phone registered at another address
// in between, that would have used up a CSeq. One that keeps a Call-ID for each address is caught by its
// displacement notice instead.
func (p *phone) unchanged(req *request) bool {
	if p == nil || len(p.jobs) > 0 || len(req.contacts) != 1 {
		return false
	}
	e := p.find(&req.contacts[0].Binding)
	return e != nil && e.sure && e.covers(&req.contacts[0].Binding) &&
		e.callID == req.callID && e.granted <= req.cseq && req.cseq <= e.seen+1
}

// noteChallenge accounts for the CSeq that a challenge uses up.
func (r *Registrar) noteChallenge(message *sipgo.Request, flow sip.Flow) {
	if e := r.byCallID[message.CallID().Value()]; e != nil && e.Flow == flow && message.CSeq().SeqNo == e.seen+1 {
		e.seen++
	}
}

// store answers a request once the store agrees with it, which may take only a read.
func (r *Registrar) store(held *holding, req *request) {
	p := r.phone(req.path)
	var fault *refusal
	accepted := r.enqueue(p, &job{
		held: held, request: req,
		change: func(stored []Binding) (next []Binding) {
			if next, fault = p.apply(req, stored); fault != nil {
				return stored
			}
			return next
		},
		done: func(stored []Binding) {
			switch {
			case fault != nil:
				r.refuse(req, fault)
			case len(req.contacts) == 0:
				r.list(p, req, stored)
			default:
				fromStore.Inc()
				r.grant(p, req)
			}
		},
	})
	if !accepted {
		dropped.Inc()
	}
}

// apply returns the bindings as a request leaves them (RFC 3261 §10.3, steps 6 and 7).
func (p *phone) apply(req *request, stored []Binding) ([]Binding, *refusal) {
	var kept []Binding
	for _, binding := range stored {
		named := slices.ContainsFunc(req.contacts, func(c asked) bool { return c.names(&binding) })
		replaced := slices.ContainsFunc(req.contacts, func(c asked) bool { return c.succeeds(&binding) })
		switch {
		case !named && !replaced && !req.wildcard:
			kept = append(kept, binding)
		case p.outOfOrder(req, &binding):
			return nil, &refusal{code: sipgo.StatusBadRequest, reason: "CSeq Out Of Order"}
		case slices.ContainsFunc(req.contacts, func(c asked) bool { return binding.covers(&c.Binding) }):
			kept = append(kept, binding)
		}
	}
	for _, contact := range req.contacts {
		if contact.Interval == 0 || slices.ContainsFunc(kept, func(b Binding) bool { return b.ID == contact.ID }) {
			continue
		}
		if i := slices.IndexFunc(stored, func(b Binding) bool { return b.ID == contact.ID || contact.succeeds(&b) }); i >= 0 {
			contact.Device = stored[i].Device
		}
		kept = withRoom(slices.Insert(kept, 0, contact.Binding), contact.StoredAt)
	}
	if len(kept) > MaxBindings {
		return nil, tooManyDevices
	}
	return kept, nil
}

// names reports whether a contact is the binding's. An instance alone lets a device replace its contact, but a removal is
// only for the URI that it names, unless it has a reg-id (RFC 3261 §10.3, RFC 5626 §6). That need not repeat the instance.
func (a *asked) names(old *Binding) bool {
	if a.Interval > 0 || a.RegID != "" && old.RegID != "" {
		return a.ID == old.ID
	}
	return a.ID == old.ID && sip.SameURI(a.URI, old.URI) || a.URI == old.URI && a.CallID == old.CallID
}

// succeeds recognises a phone that has reconnected and put its new port in its Contact, or that spells that in another way.
func (a *asked) succeeds(old *Binding) bool {
	return a.Interval > 0 && a.RegID == old.RegID && (a.CallID == old.CallID && (a.Flow != old.Flow || sip.SameURI(a.URI, old.URI)) || a.sameApp(old))
}

func (p *phone) outOfOrder(req *request, binding *Binding) bool {
	if e := p.find(binding); e != nil && e.callID == req.callID && req.cseq < e.granted {
		return true
	}
	return binding.CallID == req.callID && req.cseq < binding.CSeq
}

// grant sends the 200 OK. It lists those of the request's contacts that are bound. It leaves out other devices', since those
// may be at other addresses.
func (r *Registrar) grant(p *phone, req *request) {
	now := r.cfg.Loop.Now()
	var headers []sipgo.Header
	var granted time.Duration
	for _, contact := range req.contacts {
		e := p.find(&contact.Binding)
		if e == nil || contact.Interval == 0 || e.URI != contact.URI {
			continue
		}
		if e.ousted() {
			r.sit(e, now)
		}
		granted = r.shorten(e.Interval)
		// The phone may have got the answer to an earlier copy of the request, and not this one.
		repeated := e.sure && e.callID == req.callID && e.granted == req.cseq
		if expires := now.Add(granted + grace); !repeated || expires.After(e.expires) {
			e.expires = expires
		}
		if !repeated {
			r.unindex(e)
			r.byCallID[req.callID] = e
			e.callID, e.granted, e.seen, e.sure = req.callID, req.cseq, req.cseq, true
		}
		if e.Flow.Transport.Reliable() && r.cfg.Flows != nil {
			r.cfg.Flows.Registered(e.Flow)
		}
		headers = append(headers, contactHeader(contact.URI, contact.echo, granted))
	}
	if len(headers) == 1 {
		headers = append(headers, sipgo.NewHeader("Expires", seconds(granted)))
	}
	if req.pushProvider != "" {
		headers = append(headers, sipgo.NewHeader("Feature-Caps", `*;+sip.pns="`+req.pushProvider+`"`))
	}
	if req.outbound {
		headers = append(headers, sipgo.NewHeader("Require", "outbound"), sipgo.NewHeader("Flow-Timer", flowTimer))
	}
	r.cfg.Send(req.Reply(sipgo.StatusOK, "OK", headers...))
}

// shorten cuts every grant by up to a half, which disperses a crowd. A crowd cannot be told from refreshes:
// a phone that has just restarted may well ask for the very binding that it had.
func (r *Registrar) shorten(interval time.Duration) time.Duration {
	most := max(0, min(interval/2, interval-shortestGrant))
	return interval - time.Duration(r.cfg.Rand.Int64N(int64(most/time.Second)+1))*time.Second
}

// list answers a request that names no contact (RFC 3261 §10.2.3).
func (r *Registrar) list(p *phone, req *request, stored []Binding) {
	var headers []sipgo.Header
	for _, binding := range stored {
		left := binding.Interval
		if e := p.find(&binding); e != nil {
			left = max(time.Second, e.expires.Sub(r.cfg.Loop.Now())-grace)
		}
		headers = append(headers, contactHeader(binding.URI, "", left))
	}
	fromStore.Inc()
	r.cfg.Send(req.Reply(sipgo.StatusOK, "OK", headers...))
}

func (r *Registrar) refuse(req *request, fault *refusal) {
	refused.Inc()
	r.cfg.Send(req.Reply(fault.code, fault.reason, fault.headers...))
}
