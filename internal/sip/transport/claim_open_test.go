//go:build open

package transport

import (
	"testing"
	"time"
)

// journal/bugs/crash-resets-phone-out-of-reach.md
func TestAPhoneThatIsBrieflyOutOfReachInATakeoverKeepsItsConnection(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
		for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(lull) {
			if !await(t, r.askUndelivered())["call"] {
				t.Fatal("BUG: the connection was reset to withdraw the message")
			}
		}
		r.path.lose(p.port, nil)
		p.want("news")
	})
}
