package admission

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip/txn"
)

// unsent are responses that met a shut gate, oldest first. Past remembered, the oldest go.
type unsent []response

type response struct {
	id   ident.CallID
	at   time.Time
	send func()
}

func (u *unsent) add(r response) { *u = append((*u)[max(0, len(*u)-remembered+1):], r) }

// flush sends each call's last response, unless its caller has stopped waiting for one.
func (u *unsent) flush(now time.Time) {
	sent := map[ident.CallID]bool{}
	for _, r := range slices.Backward(*u) {
		if !sent[r.id] && now.Sub(r.at) < txn.Timeout {
			sent[r.id] = true
			r.send()
		}
	}
	*u = nil
}

// Respond sends the response to an INVITE that begins no call, such as its challenge. While the queue is paused it does so
// again when that ends, since the INVITE's next copy may be 16 s away. Neither function may block or use the Queue.
func (q *Queue) Respond(id ident.CallID, now time.Time, isEmergency func() bool, send func()) {
	q.mu.Lock()
	switch {
	case !q.paused:
	case isEmergency():
		q.unsentUrgent.add(response{id, now, send})
	default:
		q.unsent.add(response{id, now, send})
	}
	q.mu.Unlock()
	send()
}
