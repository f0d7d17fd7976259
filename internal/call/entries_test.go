package call_test

import (
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

func TestAMenuLetsNobodyIntoAnOpenRoomThroughAForward(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(withDirectory, func(t *directory.Tenant) {
			t.Phones[1].Forward, t.Phones[3].Forward = &directory.Forward{Always: "801"}, &directory.Forward{Always: "800"}
		})
		w.entersInVain("101")
		a := w.phone("100").Dial("599")
		w.wait(time.Second)
		w.press(a, "103#")
		w.enterRoom(a, "1234", "room_first")
	})
}
