package cluster

import (
	"reflect"
	"testing"

	"stayline/internal/base/codec"
)

// fcf2955 reads and writes these flags, beside this build, during an upgrade.
func TestStandingIsStoredAsTheFlagsOfTheLastRelease(t *testing.T) {
	for _, c := range []struct {
		server Server
		flags  map[int]any
	}{
		{Server{}, map[int]any{}},
		{Server{Standing: Steady, Ends: ManySilent}, map[int]any{6: true, 8: true}},
		{Server{Standing: Limping, Fenced: true}, map[int]any{4: true, 30: true}},
		{Server{Standing: Unanswered, Draining: true, Ends: FewSilent}, map[int]any{5: true, 8: true, 40: true, 41: true}},
		{Server{Standing: Unfit, Ends: NeverAnswered}, map[int]any{8: true, 11: true, 60: true}},
		{Server{Standing: Parted}, map[int]any{182: true}},
	} {
		if read, err := codec.Decode[Server](codec.Encode(c.flags)); err != nil || !reflect.DeepEqual(read, c.server) {
			t.Errorf("%v is read as %+v: %v", c.flags, read, err)
		}
		written, _ := codec.Decode[map[int]any](codec.Encode(c.server))
		for key := range 200 {
			if _, isFlag := written[key].(bool); isFlag != (c.flags[key] != nil) {
				t.Errorf("%v is written as %v", c.flags, written)
			}
		}
	}
}
