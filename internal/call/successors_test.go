package call_test

import (
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

func TestAFormerTenantsCallTakesNoLineOfItsNamesakes(t *testing.T) {
	scripted(t, func(w *world) {
		oneLine := func(f *directory.File) { f.Tenants[0].MaxCalls = new(1) }
		w.provision(oneLine)
		carrier := w.carrier("first")
		w.connect(w.phone("100"), outside, carrier)
		w.wait(time.Second)
		w.provision(func(f *directory.File) {
			oneLine(f)
			f.FormerTenants = map[string]time.Time{"acme": w.env().Now}
		})
		w.wait(time.Second)
		w.phone("101").Dial(outside)
		w.wait(time.Second)
		expect(w, "the calls to the carrier", len(carrier.Calls), 2)
		w.refused(w.phone("102").Dial(outside), 403, "limit")
	})
}

func TestAFormerTenantsCallHearsNoPromptOfItsNamesakes(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withMenus)
		a := w.carrier("second").Dial(mainNumber)
		w.told(a, "main")
		w.provision(func(f *directory.File) { f.FormerTenants = map[string]time.Time{"acme": w.env().Now} })
		before := len(w.said(a))
		w.press(a, "0")
		w.await("a prompt", func() bool { return len(w.said(a)) > before })
		expect(w, "whose prompt it is", w.prompts[a.Audio][before].Tenant, "")
	})
}
