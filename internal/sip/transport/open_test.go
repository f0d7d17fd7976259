//go:build open

package transport

import "testing"

// See journal/bugs/phone-unheard-after-outage.md.
func TestAPhoneThatGetsNoHintIsHeardSoonAfterAnOutage(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.losesICMP.Store(true)
		p.wantHeardSoonAfterAnOutage()
	})
}
