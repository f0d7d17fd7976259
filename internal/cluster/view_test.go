package cluster

import (
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
)

func TestAnEndpointThatIsListedUnderAnotherNameIsARename(t *testing.T) {
	at := func(name ident.NodeName, port uint16) Member {
		return Member{Name: name, Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)}}
	}
	members := Members{List: []Member{at("s1", 1), at("s2", 2), at("t1", 1)}}
	for member, want := range map[Member]ident.NodeName{at("s2", 2): "", at("s3", 3): "", at("t2", 2): "s2", at("t1", 1): ""} {
		if listed, renamed := members.Renamed(member); listed != want || renamed != (want != "") {
			t.Errorf("%v is listed as %q", member, listed)
		}
	}
}
