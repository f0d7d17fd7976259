package call_test

import "testing"

func TestACallIsConfidentialWhileTheClusterTakesItsKeys(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus()
		a := w.phone("101").Dial("500")
		w.told(a, "main")
		expect(w, "that a menu's call is confidential", w.calls()[0].machine.Confidential(), true)
		w.putThrough(a, "main", "2100", w.press, w.phone("2100"))
		expect(w, "that a connected call is confidential", w.calls()[0].machine.Confidential(), false)
	})
}
