package link

import (
	"net/netip"
	"reflect"
	"testing"
)

func TestEntriesOfBothFamiliesShareABundle(t *testing.T) {
	ends := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:10000"), netip.MustParseAddrPort("[2001:db8::1]:10002")}
	var bundle []byte
	var want []Entry
	for i := range 8 {
		e := Entry{Kind: Audio, Detour: Spent, To: ends[i%2], From: ends[i/2%2], Call: 1, Epoch: 2, FromEpoch: 3, ToEpoch: 4, Data: []byte("rtp")}
		if i > 4 {
			e = Entry{Kind: Brief, To: e.To, Data: []byte("note")}
		}
		if bundle, want = e.appendTo(bundle), append(want, e); len(e.appendTo(nil)) != e.size() {
			t.Errorf("%v has not the size %d", e, e.size())
		}
	}
	for size := range len(bundle) + 1 {
		if got := appendEntries([]Entry{}, bundle[:size:size]); !reflect.DeepEqual(got, want[:len(got)]) || (len(got) == len(want)) != (size == len(bundle)) {
			t.Fatalf("%d bytes gave %v", size, got)
		}
	}
}
