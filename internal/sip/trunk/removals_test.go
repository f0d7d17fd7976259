package trunk_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
)

// lasting returns a world with fixed addresses, whose carrier has granted ten minutes.
func lasting(t *testing.T) *world {
	t.Helper()
	spec := account
	spec.RegisterSeconds = 600
	w := newWorld(t, true, spec)
	w.grant = "600"
	w.wantRegistered(1)
	return w
}

func removes(request *sipgo.Request) bool { return strings.Contains(request.String(), ">;expires=0") }

func TestATrunkStaysRegisteredWhileTheStoreTakesNoWrites(t *testing.T) {
	w := newWorld(t, false, account)
	w.wantRegistered(1)
	w.stalled, w.refuses = true, func(*sipgo.Request) int {
		w.refuses = nil
		return 503
	}
	w.wantRegistered(120)
	w.stalled = false
	w.wantRegistered(30)
}

func TestNothingIsSentUnderAnEpochThatIsNotStored(t *testing.T) {
	w := newWorld(t, false, account)
	w.wantRegistered(1)
	w.stalled, w.registers = true, nil
	w.killOwner()
	if w.Advance(time.Minute); len(w.registers) > 0 {
		t.Errorf("the heir sent:\n%s", w.registers[0])
	}
}

func TestARemovalOutlastsAPassingRefusal(t *testing.T) {
	for _, status := range []int{403, 408, 480, 503} {
		w := lasting(t)
		until := w.Now().Add(time.Second)
		w.several, w.refuses = status == 403, func(request *sipgo.Request) int {
			if w.Now().Before(until) && removes(request) {
				return status
			}
			return 0
		}
		w.killOwner()
		w.Advance(10 * time.Second)
		w.wantRegistered(1)
	}
}

func TestACarrierThatRemovesNothingGetsTheNewContactAndFewRequests(t *testing.T) {
	for _, status := range []int{200, 403, 480, 500} {
		w := lasting(t)
		w.several, w.registers, w.refuses = true, nil, func(request *sipgo.Request) int {
			if removes(request) && status != 200 {
				return status
			}
			return 0
		}
		if old := w.view.Trunks["main"].Contact; status == 200 {
			w.lists = func(string) string { return "<" + old + ">, <" + w.view.Trunks["main"].Contact + ">" }
		}
		w.killOwner()
		w.Advance(20 * time.Second)
		for range 500 {
			if w.Advance(time.Second); !slices.Contains(w.registered(), w.view.Trunks["main"].Contact) || !w.view.Trunks["main"].Registered {
				t.Fatalf("after %d the carrier has %q, and the store %+v", status, w.registered(), w.view.Trunks["main"])
			}
		}
		if len(w.registers) > 40 {
			t.Errorf("after %d it got %d requests", status, len(w.registers))
		}
	}
}

func TestAContactThatComesLateIsRemovedAndAnotherClustersIsNot(t *testing.T) {
	const others = "sip:me@198.51.100.1:5060;trunk=main"
	w := lasting(t)
	old := w.view.Trunks["main"].Contact
	w.several = true
	w.killOwner()
	w.wantRegistered(10)
	w.contacts[old], w.contacts[others] = w.Now().Add(time.Hour), w.Now().Add(time.Hour)
	w.Advance(30 * time.Second)
	if got := w.registered(); len(got) != 2 || slices.Contains(got, old) || !slices.Contains(got, others) {
		t.Errorf("the carrier has %q", got)
	}
}

func TestNoNumberOfMovesLosesAContact(t *testing.T) {
	w, spec := lasting(t), account
	w.dead[primary] = true
	for i := servers; i < 30; i++ {
		address := cluster.Address{IP: ipOf(i), Home: w.view.Servers[1].Name, Holder: 1, Epoch: 1, Fixed: true}
		w.put(address)
		w.managers[0].Hold(w.view.Addresses[address.IP])
		spec.Address = address.IP.String()
		w.provision(spec)
		w.Advance(time.Second)
	}
	w.dead = map[netip.AddrPort]bool{}
	w.Advance(10 * time.Second)
	w.wantRegistered(1)
	for _, request := range w.registers {
		if size := len(fmt.Sprint(request)); size > 1300 {
			t.Errorf("a request has %d bytes", size)
		}
	}
}

func TestADisabledTrunkHasItsFlowsAndIsRegisteredOnlyForACallBack(t *testing.T) {
	w, spec := newWorld(t, false, account), account
	w.wantRegistered(1)
	spec.Disabled = true
	w.provision(spec)
	wantUnregistered := func() {
		t.Helper()
		if w.Advance(time.Second); len(w.registered()) > 0 || len(w.managers[0].Flows("main")) != 1 {
			t.Fatalf("the carrier has %q, and live calls the flows %v", w.registered(), w.managers[0].Flows("main"))
		}
	}
	wantUnregistered()
	w.put(cluster.CallBack{Trunk: "main", Number: "+12025550100", Until: w.Now().Add(61 * time.Second)})
	w.wantRegistered(60)
	w.Advance(time.Second)
	wantUnregistered()
}
