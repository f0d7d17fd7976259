package leg

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// Unwanted are the dialogs, beside the leg's own, that a 200 to our first INVITE has set up. A carrier bills each
// until it has taken our BYE. Past maxForks the oldest is given up.
type Unwanted []*farewell

// farewell is the BYE of one of them.
type farewell struct {
	txn.Client  `cbor:"1,keyasint"`
	Dialog      dialog.Dialog `cbor:"2,keyasint"`
	Flow        sip.Flow      `cbor:"3,keyasint"`
	Credentials credentials   `cbor:"4,keyasint,omitzero"`
}

// add acknowledges a 200, and ends its dialog unless that is under way.
func (u *Unwanted) add(s Side, res *sipgo.Response, flow sip.Flow) {
	f := &farewell{Dialog: dialog.Answered(res), Flow: flow}
	hop, literal := sip.UDP.Literal(f.Dialog.NextHop().Address(sip.UDP).Name)
	if literal && !s.IsPhone() && flow.Transport == sip.UDP && s.Route().mayUse(hop) {
		f.Flow.Remote = hop // A carrier's gateway listens at the address that it names.
	}
	f.send(s, dialog.Request{Method: sipgo.ACK, Seq: f.Dialog.Seq, Content: s.declining(res, f.Flow)})
	if u.find(res) < 0 {
		*u = append((*u)[max(0, len(*u)-maxForks+1):], f)
		f.start(s)
	}
}

func (u *Unwanted) find(res *sipgo.Response) int {
	_, tag := Tags(res)
	return slices.IndexFunc(*u, func(f *farewell) bool { return f.Dialog.RemoteTag == tag })
}

// response reports whether a response was to one of the BYEs.
func (u *Unwanted) response(s Side, res *sipgo.Response) bool {
	i := u.find(res)
	if i < 0 || !(*u)[i].Matches(res) {
		return false
	}
	switch f := (*u)[i]; {
	case res.IsProvisional():
		f.Provisional()
	case !res.IsSuccess() && f.Credentials.answer(s, res, f.Dialog.URI(), nil):
		f.start(s)
	default:
		*u = slices.Delete(*u, i, i+1)
		s.Note(Learnt)
	}
	return true
}

func (u *Unwanted) tick(s Side) {
	*u = slices.DeleteFunc(*u, func(f *farewell) bool {
		action := f.Tick(s.Now)
		if action == txn.Resend {
			f.sendBye(s)
		}
		return action == txn.TimedOut
	})
}

func (u *Unwanted) deadline() (next time.Time) {
	for _, f := range *u {
		next = txn.Earliest(next, f.Deadline())
	}
	return next
}

// start saves the BYE, since the end repeats its 200 no longer once it has the ACK.
func (f *farewell) start(s Side) {
	f.Client = txn.Start(s.Now, sipgo.BYE, s.Next(), f.Flow.Transport)
	s.Note(Requested)
	f.Insist(s.Now, f.Flow.Transport)
	f.sendBye(s)
}

func (f *farewell) sendBye(s Side) {
	f.send(s, dialog.Request{Method: sipgo.BYE, Seq: f.Seq, Content: txn.Content{Fields: f.Credentials.Fields}})
}

// send leaves from the leg's address if the dialog's own is gone.
func (f *farewell) send(s Side, r dialog.Request) {
	l := &Leg{}
	if l.Path.Flow, r.OwnBranch = f.Flow, true; !s.View.Reachable(f.Flow.Local.Addr()) {
		l.Path.Flow.Local = s.Path.Flow.Local
	}
	s.On(l).wire().send(&f.Dialog, r)
}
