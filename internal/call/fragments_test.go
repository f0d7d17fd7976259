package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// See journal/bugs/emergency-invite-lost-as-fragments.md.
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

func TestALargeInviteGoesByTCPWhereFragmentsAreDropped(t *testing.T) {
	for name, end := range map[string]func(w *world, caller, service *calltest.Call){
		"the caller hangs up": func(w *world, a, b *calltest.Call) {
			b.Answer()
			w.wait(time.Second)
			expect(w, "the caller", a.State, calltest.Up)
			a.HangUp()
		},
		"the service hangs up": func(w *world, a, b *calltest.Call) {
			b.Answer()
			w.wait(time.Second)
			expect(w, "the caller", a.State, calltest.Up)
			b.HangUp()
		},
		"it is cancelled": func(_ *world, a, _ *calltest.Call) { a.HangUp() },
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				host := w.carrier("first")
				host.largest, host.AlsoTCP = 1472, true
				host.OnCall = func(c *calltest.Call) { c.Ring() }
				a := dialLocated(w.phone("101"), 2200)
				w.wait(2 * time.Second)
				expect(w, "the location", told(host.Calls[0], "Geolocation"), "911|<cid:here@a>")
				w.wait(6 * time.Second)
				end(w, a, host.Calls[0])
				w.wait(time.Second)
				expect(w, "the host's calls", len(host.Calls), 1)
				expect(w, "the two ends", [2]calltest.State{a.State, host.Calls[0].State}, [2]calltest.State{calltest.Down, calltest.Down})
			})
		})
	}
}

func TestEmergencyCallReturnsToUDPIfItsHostRefusesItOnTCP(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		host := w.carrier("first")
		host.largest, host.AlsoTCP = 1472, true
		host.OnRequest = func(req *sipgo.Request) (int, string) {
			return map[string]int{"TCP": 403}[req.Via().Transport], ""
		}
		dialLocated(w.phone("101"), 2200)
		w.wait(2 * time.Second)
		expect(w, "the location", told(host.Calls[0], "Geolocation"), "911|<https://lis.test/acme>")
		host.Calls[0].Answer()
	})
}

func TestALargeLocationIsKeptThroughACutAndForASlowHost(t *testing.T) {
	for cut := time.Duration(0); cut < 15*time.Second; cut += 700 * time.Millisecond {
		for _, takesTCP := range []bool{false, true} {
			scripted(t, func(w *world) {
				host := w.carrier("first")
				host.Off, host.AlsoTCP = true, takesTCP
				dialLocated(w.phone("101"), 2200)
				w.wait(cut)
				host.Off = false
				w.wait(20*time.Second - cut) // It gives no response meanwhile.
				expect(w, "the host's calls", len(host.Calls), 1)
				expect(w, "the location", told(host.Calls[0], "Geolocation"), "911|<cid:here@a>")
				host.Calls[0].Answer()
			})
		}
	}
}

func TestPhoneOnUDPThatCalledByTCPGetsItsBye(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.registeredWith = sip.TCP, ";rinstance=5e1f"
		a, b := w.connect(desk, "101", w.phone("101"))
		desk.Flow.Transport = sip.UDP
		b.HangUp()
		w.wait(time.Second)
		expect(w, "the caller", a.State, calltest.Down)
	})
}

// A longer one could be lost as fragments where the INVITE is not.
func TestTheLargeProbeIsJustAsLongAsTheInvite(t *testing.T) {
	scripted(t, func(w *world) {
		host := w.carrier("first")
		host.Off = true
		dialLocated(w.phone("101"), 500)
		w.wait(400 * time.Millisecond)
		host.Off = false
		w.wait(time.Second)
		probes := host.Requests(sipgo.OPTIONS)
		expect(w, "its length", max(len(probes[0].String()), len(probes[1].String())), len(host.Calls[0].Invite.String()))
		host.Calls[0].Answer()
	})
}
