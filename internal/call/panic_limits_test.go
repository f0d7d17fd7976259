package call_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func TestAMenuInAPanicGroupLeavesTheCallerInTheServicesQueue(t *testing.T) {
	for _, inOrder := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.withMenus(func(t *directory.Tenant) {
				t.Groups = append(t.Groups, directory.Group{Extension: "555", Members: []directory.Destination{"911", "502"}, InOrder: inOrder})
			})
			service := w.carrier("first")
			service.OnCall = (*calltest.Call).Ring
			a := w.phone("101").Dial("555")
			w.wait(100 * time.Second)
			expect(w, "the service's CANCELs", len(service.Requests(sipgo.CANCEL)), 0)
			service.Calls[0].Answer()
			w.talks(a, service.Calls[0])
		})
	}
}

// withStaff has the panic button ring two large groups, and then one with the emergency number.
func withStaff(each int) func(*directory.File) {
	return func(f *directory.File) {
		withPanicButton(directory.Group{Members: []directory.Destination{"550", "551", "552"}})(f)
		f.Emergency[0].Trunks = []string{"first", "second"}
		acme := &f.Tenants[0]
		for n := range 2 {
			group := directory.Group{Extension: fmt.Sprint(550 + n)}
			for i := range each {
				extension := fmt.Sprint(3000 + n*each + i)
				acme.Phones = append(acme.Phones, directory.Phone{Extension: extension, Password: "a long enough secret"})
				group.Members = append(group.Members, directory.Destination(extension))
			}
			acme.Groups = append(acme.Groups, group)
		}
		acme.Groups = append(acme.Groups, directory.Group{Extension: "552", Members: []directory.Destination{"100", "911"}})
	}
}

func TestAPanicGroupOfAnySizeTriesEveryEmergencyTrunk(t *testing.T) {
	for each, devices := range map[int]int{65: 0, 45: 3} {
		scripted(t, func(w *world) {
			w.provision(withStaff(each))
			w.addStaff(each, devices)
			first, spare := w.carrier("first"), w.carrier("second")
			a := w.phone("101").Dial("555")
			refusing := w.rings(first)
			w.wait(time.Second)
			refusing.Refuse(503, "")
			b := w.rings(spare)
			b.Answer()
			w.talks(a, b)
		})
	}
}

func TestTheDeskIsToldOfACallToAPanicGroupOfAnySize(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			withStaff(45)(f)
			f.Tenants[0].EmergencyNotify = []string{"102"}
		})
		desk := w.phone("102")
		w.addStaff(45, 3)
		w.carrier("first").OnCall = (*calltest.Call).Ring
		w.phone("101").Dial("555")
		w.wait(2 * time.Second)
		expect(w, "the desk's messages", len(desk.Requests(sipgo.MESSAGE)), 1)
	})
}

func (w *world) addStaff(each, devices int) {
	for i := range 2 * each * devices {
		e := w.phone(fmt.Sprint(3000 + i/devices))
		e.Flow.Remote = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 5060)
		e.flows[0] = e.Flow
	}
}
