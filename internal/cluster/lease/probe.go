package lease

import (
	"context"
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
)

// MajorityAnswers probes the grantors for a node that has no incarnation, which changes nothing. It always takes the whole wait.
func MajorityAnswers(ctx context.Context, from ident.Endpoint, secret keys.Secret, members cluster.Members, wait time.Duration) (bool, error) {
	socket, err := listen[Status, Renewal](netip.AddrPortFrom(from.Addr(), 0), secret, new(Dropped))
	if err != nil {
		return false, err
	}
	defer socket.close()
	run, answered := newRun(), map[ident.NodeName]bool{}
	for _, member := range members.List {
		socket.send([]Addressed[Renewal]{{To: member.Endpoint.For(ident.Grantor), Message: Renewal{HolderRun: run}}})
	}
	clock.Pause(ctx, wait)
	socket.receive(func(_ netip.AddrPort, s Status) {
		if s.HolderRun == run {
			answered[s.Grantor] = true
		}
	})
	return 2*len(answered) > len(members.List), nil
}
