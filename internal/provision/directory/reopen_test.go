package directory

import (
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
)

func TestOnlyTheSameHolderGetsAClosedMailboxBack(t *testing.T) {
	box := &Voicemail{PIN: "4711"}
	phone := func(name, password string, box *Voicemail) Change {
		return inAcme(Tenant{Phones: []Phone{{Extension: "101", Name: name, Password: password, Voicemail: box}}})
	}
	group := func(member Destination, box *Voicemail) Change {
		return inAcme(Tenant{Groups: []Group{{Extension: "101", Members: []Destination{member}, Voicemail: box}}})
	}
	open, shut, gone := phone("", "hush", box), phone("", "hush", nil), Change{Delete: []Ref{{KindPhone, "acme", "101"}}}
	for name, history := range map[string]struct {
		changes []Change
		closed  uint32
	}{
		"the same phone":      {[]Change{open, shut, shut, open, shut, open}, 0},
		"the same group":      {[]Change{group("100", box), group("100", nil), group("100", box)}, 0},
		"other members":       {[]Change{group("100", box), group("100", nil), group("102", box)}, 1},
		"a namesake":          {[]Change{open, gone, shut, open}, 1},
		"a later namesake":    {[]Change{open, shut, gone, shut, open}, 1},
		"a namesake's own":    {[]Change{open, gone, open, shut, open}, 1},
		"renamed meanwhile":   {[]Change{open, shut, phone("Bo", "hush", nil), phone("Bo", "hush", box)}, 1},
		"renamed as it shuts": {[]Change{open, phone("Bo", "hush", nil), phone("Bo", "hush", box)}, 1},
		"another password":    {[]Change{open, shut, phone("", "other", box)}, 1},
	} {
		for restoredAt := range len(history.changes) + 1 {
			s, _ := with(t, Open(nil), inAcme(Tenant{Domain: "acme.test", Phones: []Phone{{Extension: "100", Password: "hush"}, {Extension: "102", Password: "hush"}}}))
			for i, change := range history.changes {
				if saved := s; i == restoredAt {
					s = Open(nil)
					nettest.Must(t, saved.Parts(1, func(part File, last bool) (err error) {
						s, _, err = s.With(Change{File: part, Restored: true, Unfinished: !last, Level: level.Three})
						return err
					}))
				}
				change.Level = level.Three
				s, _ = with(t, s, change)
			}
			if closed, _ := s.MailboxChanges("acme", "101"); closed != history.closed {
				t.Errorf("%s, restored at step %d: %d mailboxes are closed", name, restoredAt, closed)
			}
		}
	}
}
