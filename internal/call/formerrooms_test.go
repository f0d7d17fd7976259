package call_test

import (
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/provision/directory"
)

func TestANewRoomHasAMeetingOfItsOwn(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		guest := w.enterRoom(w.phone("101").Dial("800"), "1234", "room_first")
		chair := w.enterRoom(w.phone("100").Dial("800"), "9876", "room_joined")
		for _, change := range []directory.Change{
			{Delete: []directory.Ref{{Kind: directory.KindNumber, Name: roomNumber}, {Kind: directory.KindRoom, Tenant: "acme", Name: "800"}}, Level: level.Three},
			{File: directory.File{Tenants: []directory.Tenant{{Name: "acme", Rooms: []directory.Room{{Extension: "800", PIN: "5555"}}}}}},
		} {
			next, _, err := w.dir.(*directory.Snapshot).With(change)
			nettest.Must(t, err)
			w.dir = next
		}
		insider := w.enterRoom(w.phone("102").Dial("800"), "5555", "room_first")
		w.command(chair, "*2", "room_locked")
		w.command(chair, "*5", "others_muted")
		w.meet(insider, w.enterRoom(w.phone("103").Dial("800"), "5555", "room_joined"))
		expect(w, "that the new room is overheard", w.mayHear(guest, insider), false)
		expect(w, "that the old meeting goes on", w.mayHear(guest, chair), true)
	})
}
