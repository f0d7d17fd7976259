package call_test

import (
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

func TestALimitOfZeroLetsOnlyEmergencyCallsThrough(t *testing.T) {
	for status, closeLines := range map[int]func(*directory.File){
		403: func(f *directory.File) { f.Tenants[0].MaxCalls = new(0) },
		503: func(f *directory.File) {
			for i := range f.Trunks {
				f.Trunks[i].MaxCalls = new(0)
			}
		},
	} {
		scripted(t, func(w *world) {
			w.provision(closeLines)
			carrier := w.carrier("first")
			w.refused(w.phone("100").Dial(outside), status, "limit")
			w.wait(time.Second)
			expect(w, "the calls to the carrier", len(carrier.Calls), 0)
			w.connect(w.phone("101"), "911", carrier)
		})
	}
}
