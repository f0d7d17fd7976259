//go:build open

package call_test

import (
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

// See journal/bug-emergency-invite-lost-as-fragments.md.
func TestEmergencyCallGetsThroughWhereFragmentsDoNot(t *testing.T) {
	const unfragmented, short, whole = 1472, "911|<https://lis.test/acme>", "911|<cid:here@a>"
	for name, c := range map[string]struct {
		largest []int // For each host.
		taker   int
		within  time.Duration
		want    string
	}{
		"to the only host": {[]int{unfragmented}, 0, 5 * time.Second, short},
		"to either host":   {[]int{unfragmented, unfragmented}, 0, 9 * time.Second, short},
		"to the first":     {[]int{unfragmented, 0}, 1, 5 * time.Second, whole},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				trunks := []string{"first", "second"}[:len(c.largest)]
				w.provision(func(f *directory.File) { office(f); f.Emergency[0].Trunks = trunks })
				desk := w.phone("101")
				var hosts []*end
				for i, trunk := range trunks {
					hosts = append(hosts, w.carrier(trunk))
					hosts[i].largest = c.largest[i]
				}
				a := dialLocated(desk, 2200)
				w.wait(c.within)
				expect(w, "the host's calls", len(hosts[c.taker].Calls), 1)
				b := hosts[c.taker].Calls[0]
				expect(w, "the location", told(b, "Geolocation"), c.want)
				b.Answer()
				w.wait(time.Second)
				expect(w, "the caller", a.State, calltest.Up)
			})
		})
	}
}
