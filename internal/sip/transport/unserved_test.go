package transport

import (
	"testing"

	"stayline/internal/base/clock"
)

func TestAServerThatOutlivesAnOutageFindsThePhonesThatBackOff(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		request := p.Register()
		r.path.lose(p.port, phonesBytes)
		p.send(request)
		r.outages.mu.Lock()
		r.outages.awake = clock.BootNow().Add(-2 * backOffMatters)
		r.outages.mu.Unlock()
		eventually(t, "the phone has had its hints, and counts as stalled", r.streamOf(p.flow).stalled)
		r.path.lose(p.port, nil)
		p.wantAnswered(request)
	})
}
