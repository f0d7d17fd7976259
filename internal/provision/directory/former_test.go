package directory

import (
	"testing"

	"stayline/internal/base/nettest"
)

func TestClosedMailboxesAndChangedPINsAreCountedAndExported(t *testing.T) {
	phone := func(box *Voicemail) Change {
		return inAcme(Tenant{Phones: []Phone{{Extension: "101", Password: "hush", Voicemail: box}}})
	}
	group := inAcme(Tenant{Groups: []Group{{Extension: "101", Members: []Destination{"100"}, Voicemail: &Voicemail{}}}})
	group.Delete = []Ref{{KindPhone, "acme", "101"}}
	s, _ := with(t, Open(nil), inAcme(Tenant{Domain: "acme.test", Phones: []Phone{{Extension: "100", Password: "hush"}}}))
	first := s.Export(true)
	for i, step := range []struct {
		change         Change
		closed, resets uint32
	}{
		{phone(&Voicemail{PIN: "4711"}), 0, 0},
		{phone(&Voicemail{PIN: "4711", MaxMessages: 5}), 0, 0},
		{phone(&Voicemail{}), 0, 0},
		{phone(&Voicemail{PIN: "9999"}), 0, 1},
		{phone(&Voicemail{PIN: "4711"}), 0, 2},
		{phone(nil), 1, 2},
		{phone(&Voicemail{PIN: "4711"}), 1, 2},
		{group, 2, 2},
		{Change{File: first, Prune: true}, 3, 2},
		{Change{File: File{FormerMailboxes: []FormerMailbox{{"acme", "101", 1, 1, false}}}}, 3, 2},
		{Change{Delete: []Ref{{Kind: KindTenant, Name: "acme"}}}, 0, 0},
	} {
		s, _ = with(t, s, step.change)
		again, _ := with(t, s, Change{File: s.Export(false), Prune: true})
		filled, _ := with(t, Open(nil), Change{File: s.Export(true)})
		restored := Open(nil)
		nettest.Must(t, s.Parts(1, func(part File, last bool) (err error) {
			restored, _, err = restored.With(Change{File: part, Restored: true, Unfinished: !last})
			return err
		}))
		for j, dir := range []*Snapshot{s, again, filled, restored} {
			if closed, resets := dir.MailboxChanges("acme", "101"); closed != step.closed || resets != step.resets {
				t.Errorf("step %d, copy %d: %d closed and %d resets", i, j, closed, resets)
			}
		}
	}
}
