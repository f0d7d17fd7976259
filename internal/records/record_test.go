package records

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
)

func TestATimeThatJSONCannotHoldIsRefusedAndStopsNoListing(t *testing.T) {
	late := time.Date(9999, time.December, 31, 23, 0, 0, 0, time.FixedZone("west", -5*3600))
	r := Record{ID: ident.CallID(strings.Repeat("a", 24)), StartedAt: time.Now(), EndedAt: late, Owners: []Owner{{Since: late}}}
	if r.Check() == nil {
		t.Error("it is accepted")
	}
	stored, err := Unpack([][]byte{codec.Encode(r)})
	if err == nil {
		_, err = json.Marshal(stored)
	}
	if err != nil {
		t.Error(err)
	}
}
