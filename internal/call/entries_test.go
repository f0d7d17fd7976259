package call_test

import (
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func (w *world) enters(from, keys string) *calltest.Call {
	a := w.phone(from).Dial("599")
	w.wait(time.Second)
	w.press(a, keys+"#")
	return a
}

func TestAMenuLetsNobodyIntoAnOpenRoomThroughAForward(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(withDirectory, func(t *directory.Tenant) {
			t.Phones[1].Forward, t.Phones[3].Forward = &directory.Forward{Always: "801"}, &directory.Forward{Always: "800"}
			t.Menus[2].NoInput = "801"
		})
		w.told(w.enters("102", "101"), "unavailable main")
		w.told(w.enters("210", "502"), "unavailable main")
		w.enterRoom(w.enters("100", "103"), "1234", "room_first")
	})
}

func TestAnEnteredPhoneRingsButPassesNobodyToAnOpenRoom(t *testing.T) {
	for status, fields := range map[int]string{486: "", 302: "Contact: <sip:801@acme.test>\r\n"} {
		scripted(t, func(w *world) {
			w.withRooms(withDirectory, func(t *directory.Tenant) { t.Phones[1].Forward = &directory.Forward{Busy: "801"} })
			desk := w.phone("101")
			a := w.enters("100", "101")
			w.rings(desk).Refuse(status, fields)
			w.told(a, "unavailable main")
		})
	}
}

func TestAMenusKeyFollowsAForwardIntoAnOpenRoom(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(withDirectory, func(t *directory.Tenant) {
			t.Phones[1].Forward, t.Menus[3].Keys = &directory.Forward{Always: "801"}, map[string]directory.Destination{"1": "101"}
		})
		w.told(w.enters("100", "1"), "room_first")
	})
}
