package callstore

import (
	"time"

	"stayline/internal/base/keys"
	"stayline/internal/call"
	"stayline/internal/ledger"
	"stayline/internal/records"
)

// Stranded returns call.Stranded for calls as the ledger has them. It is for a member, which may run no server.
func Stranded(secret keys.Secret) func(stored *ledger.Call, lastAlive, now time.Time) (*records.Record, error) {
	s := newSealer(secret)
	return func(stored *ledger.Call, lastAlive, now time.Time) (*records.Record, error) {
		value, _, err := s.read(stored.ID, stored.Value)
		if err != nil {
			return nil, err
		}
		return call.Stranded(value, lastAlive, now)
	}
}
