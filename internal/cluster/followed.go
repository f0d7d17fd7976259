package cluster

import (
	"maps"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/store"
)

const followedPrefix = Prefix + "followed/"

// Followed is a time in which somebody wants a tenant's events. No other tenant's calls make any.
type Followed struct {
	// Both are in Unix milliseconds.
	Since int64 `cbor:"1,keyasint" level:"2"`
	Until int64 `cbor:"2,keyasint" level:"2"`

	Rev store.Revision `cbor:"-"`
}

// FollowedKey returns the key of a tenant's. The tenant "" stands for all.
func FollowedKey(tenant string) string { return followedPrefix + tenant }

// At reports whether it lasts until a time.
func (f Followed) At(now time.Time) bool { return now.UnixMilli() < f.Until }

func (v *View) applyFollowed(entry store.Entry) error {
	tenant, all := strings.TrimPrefix(entry.Key, followedPrefix), map[string]Followed{}
	maps.Copy(all, v.Followed)
	if v.Followed = all; entry.Deleted {
		delete(all, tenant)
		return nil
	}
	followed, err := codec.Decode[Followed](entry.Value)
	followed.Rev = entry.Rev
	all[tenant] = followed
	return err
}
