package call

import (
	"fmt"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// callbackTime is how long the re-INVITEs rest while an end calls back.
const callbackTime = 2 * time.Second

// askCallback transfers a stuck end to its own leg. The URI names the leg as our tag does, and its secret stands in
// for a password.
func (s *step) askCallback(l *leg) {
	l.Callback, s.out.Save = fmt.Sprintf("%s-%016x", l.LocalTag, s.Rand.Uint64()), true
	uri := strings.Replace(l.Contact(s.origin(l.Flow)), ":call@", ":"+l.Callback+"@", 1)
	l.enqueue(sipgo.REFER, txn.Content{Fields: txn.Fields("").With("Refer-To", uri)})
	s.owe(l, callbackTime)
}

// callbackIn returns the user that an INVITE outside any dialog is for, or its CANCEL, if that is of a callback.
func callbackIn(m sipgo.Message) string {
	req, isRequest := m.(*sipgo.Request)
	if !isRequest || req.To().Params.Has("tag") {
		return ""
	}
	user := sip.User(req.Recipient)
	if _, ours := callOfTag(user); !ours || strings.Count(user, "-") != 2 {
		return ""
	}
	return user
}

// Opens reports whether a request starts a call.
func Opens(req *sipgo.Request) bool {
	return req.IsInvite() && !req.To().Params.Has("tag") && callbackIn(req) == ""
}

// calledBack makes the INVITE's dialog the leg's, in which it is then answered like a re-INVITE. The old one gets BYE.
func (s *step) calledBack(l *leg, req *sipgo.Request, e Received) {
	offer, refusal := readOffer(req)
	if refusal.Status == 0 && l.downgrades(offer) {
		refusal.Status = sipgo.StatusNotAcceptableHere
	}
	if refusal.Status != 0 {
		s.sendReply(l, s.accept(l, req, e.Flow), refusal)
		return
	}
	s.dropReinvite(l)
	s.orphan(l, l.Dialog).OwesBye = true
	s.changeDialog(l, dialog.Accept(req, l.LocalTag))
	s.renewKey(l)
	l.In, l.Ack, l.Owed, l.OfferAt, l.Tries = nil, ack{}, false, time.Time{}, 0
	l.Life.Requested(liveness.Arrival{At: e.At})
	s.followPhone(l, e.Flow)
	s.takeReinvite(l, req, s.accept(l, req, e.Flow), offer)
	l.In.Opens = true
}

// callsBackFrom reports whether l has called back in place of old's dialog, and has yet to acknowledge our answer.
func (l *leg) callsBackFrom(old *leg) bool {
	return l != old && l.LocalTag == old.LocalTag && l.In != nil && l.In.Opens
}
