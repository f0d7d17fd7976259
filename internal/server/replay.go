package server

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip/txn"
)

const (
	// replayTime outlasts the longest that an owner can be useless before it is fenced.
	replayTime = 5 * time.Second
	maxReplays = 1 << 15
)

// replaying keeps the ends' messages, each with its first arrival, for as long as they may not have reached an
// owner. An end on TCP never repeats a message, and one on UDP would wait, and so be billed for longer. A message
// that did arrive comes again as a retransmission, which every call expects.
type replaying struct {
	kept []kept // Oldest first. When it is full, the oldest go.
	// copies has the digests of what came in the present suspension.
	copies map[[sha256.Size]byte]bool
}

type kept struct {
	message   peer.ToOwner
	to        ident.Incarnation // Where it was passed; 0 if it has still to be.
	at, until time.Time
}

func (s *Server) keepForReplay(message peer.ToOwner, to ident.Incarnation) {
	if s.suspended() {
		digest := sha256.Sum256(message.SIP.Text())
		if s.copies[digest] || len(s.copies) >= maxReplays {
			return
		}
		s.copies[digest], to = true, 0
	}
	s.kept = append(s.kept, kept{message, to, s.now(), s.now().Add(replayTime)})
	s.forgetKept()
}

// forgetKept lets nothing age in a suspension.
func (s *Server) forgetKept() {
	now := cmp.Or(s.suspendedAt, s.now())
	for len(s.kept) > 0 && (len(s.kept) > maxReplays || s.kept[0].to != 0 && s.kept[0].until.Before(now)) {
		s.kept[0] = kept{}
		s.kept = s.kept[1:]
	}
}

// keepLonger allows for a suspension, since a link that broke before it is found out only afterwards.
func (s *Server) keepLonger(by time.Duration) {
	for i := range s.kept {
		s.kept[i].until = s.kept[i].until.Add(by)
	}
}

// Gap says that recent messages to a server may not have arrived.
func (s *Server) Gap(to ident.Incarnation) {
	s.takeBack(func(k kept) bool { return k.to == to })
	s.replay()
}

func (s *Server) takeBack(lost func(kept) bool) {
	s.forgetKept()
	for i, k := range s.kept {
		if lost(k) {
			s.kept[i].to = 0
		}
	}
}

// replay passes what waits to whoever owns its call now, unless the server is suspended.
func (s *Server) replay() {
	if s.suspended() {
		return
	}
	var waiting []peer.ToOwner
	s.kept = slices.DeleteFunc(s.kept, func(k kept) bool {
		if k.to == 0 && !abandoned(k.message.SIP, s.now()) {
			waiting = append(waiting, k.message)
		}
		return k.to == 0
	})
	for _, message := range waiting {
		s.toOwner(message)
	}
}

// abandoned reports whether an end has given up a request that would start something.
func abandoned(received *peer.SIP, now time.Time) bool {
	request, ok := received.Message.(*sipgo.Request)
	return ok && !request.IsAck() && !request.IsCancel() && request.Method != sipgo.BYE && now.Sub(received.At) >= txn.Timeout
}
