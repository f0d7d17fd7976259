package call

import (
	"cmp"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/call/wiretime"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// callerLeg is the leg of the INVITE that began the call.
const callerLeg LegID = 1

// Who ended a call, as its record says it.
const (
	hungUpByCaller = "caller"
	hungUpByCallee = "callee"
	hungUpByServer = "server"
)

// billing makes the call's record. Package liveness gives each leg's length. The call lasts from its caller's start
// until the first of the two legs that were talking ends, and the record waits until every leg's bill is closed.
type billing struct {
	// Record grows as the call goes on. It lists a leg once that has left.
	Record records.Record `cbor:"1,keyasint"`
	// Recorded says that it has been given.
	Recorded bool     `cbor:"4,keyasint,omitempty"`
	Silence  timeline `cbor:"32,keyasint,omitzero"`
	Bounds   bounds   `cbor:"100,keyasint,omitzero" level:"1"`
	Shares   shares   `cbor:"175,keyasint,omitzero" level:"3"`
	// unsentEnd is set if the last step ended the call of our own accord. Its ends talk on until that step's messages leave.
	unsentEnd time.Time
}

// bounds keeps what the closed bills of its legs say of a call's own. A moment that is zero adds no doubt.
type bounds struct {
	Start liveness.Moment `cbor:"1,keyasint,omitzero"`
	End   liveness.Moment `cbor:"2,keyasint,omitzero"`
	// Transferor is when the last one left.
	Transferor liveness.Moment `cbor:"3,keyasint,omitzero"`
}

// open begins the record with what the caller's INVITE says.
func (b *billing) open(env *Env, came wiretime.Time, epoch ident.Epoch, caller *leg.Leg, target routing.Target, dialled string) {
	r := &b.Record
	r.SIPCallID, r.Tenant, r.StartedAt = caller.CallID, caller.Party.Tenant, came.Earliest().UTC()
	r.From, r.FromName = caller.Party.String(), caller.Party.ShownName()
	r.To = cmp.Or(target.Number, target.Name, plainText(dialled))
	r.Owners = []records.Owner{{Node: env.Node, Epoch: epoch, Since: r.StartedAt}}
	owner, _, _ := env.Directory.Number(target.Number)
	switch {
	case caller.Trunk != "" && !caller.Party.Feature:
		r.Direction = "inbound"
	case owner != r.Tenant && !target.Feature && (target.Kind == routing.Trunks || strings.HasPrefix(r.To, "+")):
		r.Direction = "outbound"
	default:
		r.Direction = "internal"
	}
	if phone, ok := env.Directory.Phone(r.Tenant, caller.Party.Extension); ok {
		r.FromName = phone.Name
	}
}

func (b *billing) answered() bool { return b.Record.AnsweredAt != nil }

// followAnswer keeps the time of the answer in line with what is known of the caller.
func (b *billing) followAnswer(caller *leg.Leg) {
	if caller != nil && b.answered() && !b.Recorded && !b.Record.AnsweredAt.Equal(caller.Life.Start()) {
		b.Record.AnsweredAt = new(caller.Life.Start().UTC())
	}
}

// hungUp names the end that is about to end the call. Whoever a caller has been transferred to is a callee.
func (b *billing) hungUp(l *leg.Leg) {
	if b.Record.HungUpBy = hungUpByCallee; l.ID == callerLeg {
		b.Record.HungUpBy = hungUpByCaller
	}
}

// endBy says that the call lasted no longer than until the given moment.
func (b *billing) endBy(m liveness.Moment) {
	b.Record.EndedAt, b.Bounds.End = txn.Earliest(b.Record.EndedAt, m.At), b.end().Sooner(m)
}

// endLeft takes the time at which the last step's messages left.
func (b *billing) endLeft(at time.Time) {
	b.putOffEnd(b.unsentEnd, at)
	b.unsentEnd = time.Time{}
}

// putOffEnd moves the call's end from the time of a step to when its messages left, unless an end had left before.
func (b *billing) putOffEnd(step, left time.Time) {
	if !step.IsZero() && b.end().Earliest.Equal(step) && left.After(step) {
		b.Record.EndedAt, b.Bounds.End = left, liveness.Exactly(left)
	}
}

func (b *billing) end() liveness.Moment {
	return cmp.Or(b.Bounds.End, liveness.Exactly(b.Record.EndedAt))
}

// endWithTransferor is endBy for a transferor whose bill ends at the given time, which is zero while that is open.
func (b *billing) endWithTransferor(left time.Time) {
	if !left.IsZero() {
		b.endBy(cmp.Or(b.Bounds.Transferor, liveness.Exactly(left)))
	}
}

// noteEnd says why the call ended.
func (b *billing) noteEnd(why routing.Failure) {
	r := &b.Record
	switch r.Cause = why.Cause; {
	case why == pickedUp:
		r.Status = sipgo.StatusOK
	case b.answered():
		r.HungUpBy = cmp.Or(r.HungUpBy, hungUpByServer)
	default:
		if r.Status = why.Status; why == routing.Cancelled {
			r.HungUpBy = hungUpByCaller
		}
	}
}

// openBill gives a leg that is about to leave its line in the record.
func (b *billing) openBill(l *leg.Leg, endsCall bool, told wiretime.Time) {
	if l.Place.Line = len(b.Record.Legs); l.Life.Answered() {
		l.Place.EndsCall = endsCall
		l.Life.Leave(told.Earliest())
	}
	if l.ID == callerLeg {
		b.Record.Codec = codecOf(l)
	}
	b.Record.Legs = append(b.Record.Legs, lineOf(l, liveness.Bill{}))
}

// closeBill returns when the leg's end left.
func (b *billing) closeBill(l *leg.Leg) liveness.Moment {
	bill := l.Life.Bill()
	// A phone that picks a call up and never gets its 200 has not been in that call, and so does not end it.
	neverCame := l.ID != callerLeg && !l.Life.Confirmed() && bill.End.Latest.Equal(bill.Start.At)
	if b.Record.Legs[l.Place.Line] = lineOf(l, bill); l.Place.EndsCall && !neverCame {
		left := bill.End.NotBefore(l.Place.Succeeds)
		if b.Record.Cause == routing.Completed.Cause && left.Latest.Before(b.end().At) { // Its BYE was read after a later one.
			b.hungUp(l)
		}
		b.endBy(left)
	}
	b.shareLeg(l, bill.End.At)
	if l.ID == callerLeg {
		b.Bounds.Start = bill.Start
	}
	return bill.End
}

func lineOf(l *leg.Leg, bill liveness.Bill) records.Leg {
	quality := l.Audio.Quality
	r := records.Leg{
		Trunk: l.Trunk, SIPCallID: cmp.Or(l.Replacement.FirstCallID, l.CallID), Party: l.Party.String(), Tenant: l.Party.Tenant,
		Packets: quality.Packets, LostPackets: quality.Lost, JitterMS: quality.JitterMS(), Status: l.Place.Refusal, Attestation: l.Place.Attestation,
	}
	if reported := &quality.Reported; reported.Blocks > 0 {
		r.Reported = records.Reported{Reports: reported.Blocks, LostPackets: reported.Lost, RoundTripMS: reported.RoundTripMS()}
	}
	if l.Life.Answered() {
		if r.BillableMS, r.DoubtMS = bill.Length().Milliseconds(), bill.Doubt().Milliseconds(); !l.Life.AnsweredTooLate() {
			r.Status, r.Codec = sipgo.StatusOK, codecOf(l)
		}
	}
	return r
}

// codecOf names the one that an answered leg's end sends.
func codecOf(l *leg.Leg) string {
	agreed := l.Session.Codecs()
	if len(agreed) == 0 || !l.Life.Answered() {
		return ""
	}
	codec := agreed[0]
	if sent := l.Audio.Codec; sent != nil && agreed.Has(*sent) {
		codec = *sent
	}
	name, _, _ := strings.Cut(codec.Format(), "/")
	return plainText(name)
}

// giveRecord returns the finished record, and keeps only what the call's summary shows.
func (b *billing) giveRecord() *records.Record {
	r := b.Record
	r.EndedAt = txn.Latest(r.EndedAt, r.StartedAt).UTC()
	if b.answered() {
		r.AnsweredAt = new(txn.Earliest(*r.AnsweredAt, r.EndedAt)) // It may have shown its 200 only with a late BYE.
		r.BillableMS = r.EndedAt.Sub(*r.AnsweredAt).Milliseconds()
		r.DoubtMS = liveness.Bill{Start: cmp.Or(b.Bounds.Start, liveness.Exactly(*r.AnsweredAt)), End: b.end()}.Doubt().Milliseconds()
		r.Status, r.SilentMS = sipgo.StatusOK, min(b.Silence.within(*r.AnsweredAt, r.EndedAt).Milliseconds(), r.BillableMS)
		b.Shares.close(&r, &b.Silence)
	}
	r.CloseVisits()
	b.Recorded, b.Record.Legs, b.Record.Owners, b.Record.Transfers = true, nil, nil, nil
	return &r
}

// noteSilence may be told of one fault several times, and of faults in any order.
func (b *billing) noteSilence(o liveness.Outage) {
	if b.answered() && !b.Recorded {
		b.Silence.add(o)
	}
}
