package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// updateTime is how long the UPDATE may go unanswered, since probes and digits wait behind it.
const updateTime = 2 * txn.T1

// display is news for a phone of whom it talks to (RFC 5876 §3.2). It goes in an UPDATE, which leaves the session alone,
// or in a re-INVITE if the phone refuses that.
type display struct {
	Party    string `cbor:"1,keyasint,omitempty"`
	ByInvite bool   `cbor:"2,keyasint,omitempty"`
	// own is false at an heir, which sends no re-INVITE for it: the phone may have had one, and may be one that is to be left alone.
	own bool
}

// Show has the end told that it now talks to the party with the given name and address.
func (l *Leg) Show(party string) {
	l.Display = display{Party: party, own: true}
	l.Queue.drop(sipgo.UPDATE)
}

// fields has both headers, since a phone reads the one or the other.
func (d *display) fields(l *Leg) txn.Fields {
	if d.Party == "" {
		return ""
	}
	role := "called"
	if l.Ours {
		role = "calling"
	}
	return txn.Fields("").With("P-Asserted-Identity", d.Party).With("Remote-Party-ID", d.Party+";party="+role+";screen=yes")
}

// settle waits until the dialog has nothing else to do.
func (d *display) settle(s Side) {
	if d.Party != "" && !d.ByInvite && s.State == Up && s.In == nil && s.Out == nil && len(s.Queue) == 0 && !s.Ack.Waiting() {
		s.Queue.Add(sipgo.UPDATE, txn.Content{Fields: d.fields(s.Leg).With("Supported", "timer") + s.Timer.RequestFields()})
	}
}

// answered takes the final response to the UPDATE, which is a session refresh too (RFC 4028 §7.4).
func (d *display) answered(s Side, res *sipgo.Response) {
	if s.Note(Learnt); res.IsSuccess() {
		*d = display{}
		s.Timer.Renew(session.GrantedTimer(res), s.Arrived.Earliest())
	} else {
		d.refused(s.Leg)
	}
}

func (d *display) refused(l *Leg) { d.ByInvite, l.Reinvite.Wanted = true, l.Reinvite.Wanted || d.own }

// accepted takes the 2xx to a re-INVITE, which may have left before the news came.
func (d *display) accepted(l *Leg, out *Outgoing) {
	if out.Fields == d.fields(l) {
		*d = display{}
	}
}
