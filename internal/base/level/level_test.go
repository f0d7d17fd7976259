package level

import (
	"reflect"
	"strings"
	"testing"
)

type part struct {
	Old int
	New int `json:"new,omitempty" level:"1"`
}

type whole struct {
	part
	List   []*part `json:"list"`
	Map    map[string]part
	Pair   [1]part
	Any    any
	Next   *whole
	Memory *part `cbor:"-"`
}

func sample(n int) *whole {
	p := part{1, n}
	return &whole{p, []*part{nil, new(p)}, map[string]part{"a": p}, [1]part{p}, p, &whole{part: p}, &part{1, 1}}
}

func TestTrimDropsNewFieldsAtAnyDepthFromACopy(t *testing.T) {
	value := sample(2)
	if got := Trim(Base, value); !reflect.DeepEqual(got, sample(0)) {
		t.Errorf("trimmed to %+v", got)
	}
	if !reflect.DeepEqual(value, sample(2)) || !reflect.DeepEqual(Trim(One, value), sample(2)) {
		t.Errorf("the value has become %+v", value)
	}
}

func TestCheckNamesTheFieldAndTheStep(t *testing.T) {
	err := Check(Base, whole{List: sample(2).List})
	if err == nil || !strings.HasPrefix(err.Error(), "list.1.new needs") || !strings.Contains(err.Error(), "stayline upgrade finish") {
		t.Errorf("got %v", err)
	}
	if Check(Base, sample(0)) != nil || Check(One, sample(2)) != nil {
		t.Error("what the level allows was refused")
	}
}
