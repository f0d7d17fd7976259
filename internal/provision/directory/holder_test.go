package directory

import (
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
)

func TestOnlyANewPasswordKeepsAMailboxClosedThroughANewDomain(t *testing.T) {
	for password, closed := range map[string]uint32{"first": 0, "second": 1} {
		s := Open(nil)
		give := func(domain, password string, box *Voicemail) {
			var err error
			s, _, err = s.With(Change{Level: level.Three, File: File{Tenants: []Tenant{{Name: "acme", Domain: domain, Phones: []Phone{{Extension: "101", Password: password, Voicemail: box}}}}}})
			nettest.Must(t, err)
		}
		give("old.example", "first", &Voicemail{})
		give("new.example", password, nil)
		give("newer.example", password, &Voicemail{})
		if got := s.formerMailbox("acme", "101").Closed; got != closed {
			t.Errorf("with the %s password, %d mailboxes are closed", password, got)
		}
	}
}
