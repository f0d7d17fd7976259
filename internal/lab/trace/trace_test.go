package trace

import (
	"bytes"
	"net/netip"
	"reflect"
	"strings"
	"testing"
)

func TestRoundTrip(t *testing.T) {
	var log bytes.Buffer
	writer := NewWriter(&log, 3)
	want := Event{At: 1_800_000_000_000_000_001, Share: 3, Path: &Path{End: 1, Anchor: netip.MustParseAddrPort("127.0.0.1:4000")}}
	writer.Log(want)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	log.WriteString(`{"at":`) // As a share that was killed leaves it.
	var got []Event
	var failure error
	for event, err := range Read(&log) {
		if failure = err; err == nil {
			got = append(got, event)
		}
	}
	if !reflect.DeepEqual(got, []Event{want}) || failure == nil || !strings.HasPrefix(failure.Error(), "event 2:") {
		t.Errorf("got %+v and %v", got, failure)
	}
}
