package admin

import (
	"context"
	"time"

	"stayline/internal/base/codec"
)

// A tenant's name may be used again. The calls that began before its last deletion were somebody else's.

// tenantSince returns the time before which no call is the token's tenant's. It is zero for an operator's token.
func (s *provisioningAPI) tenantSince(ctx context.Context) (time.Time, error) {
	bound := grantOf(ctx).Tenant
	if bound == "" {
		return time.Time{}, nil
	}
	snapshot, err := s.latest(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return snapshot.DeletedAt(bound), nil
}

// beganBefore is for a stored record. One that does not decode is left for its reader to report.
func beganBefore(body []byte, since time.Time) bool {
	heading, err := codec.Decode[struct {
		StartedAt time.Time `cbor:"7,keyasint"`
	}](body)
	return err == nil && heading.StartedAt.Before(since)
}
