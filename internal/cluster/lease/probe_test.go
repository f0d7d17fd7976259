package lease

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
)

func TestANodeWithoutAnIncarnationFindsWhetherAMajorityAnswers(t *testing.T) {
	var members cluster.Members
	for i := range 3 {
		members.List = append(members.List, cluster.Member{Name: ident.NodeName(fmt.Sprint("m", i)), Endpoint: randomEndpoint(t)})
	}
	secret, from := keys.NewSecret(), randomEndpoint(t)
	for i, member := range members.List[:2] {
		grantor, err := NewGrantor(GrantorConfig{Name: member.Name, Endpoint: member.Endpoint, Secret: secret, OnEffects: func(GrantorEffects) {}, Dropped: new(Dropped)})
		nettest.Must(t, err)
		grantor.SetView(&cluster.View{Members: members})
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
				grantor.Step()
			}
			grantor.Close()
		}()
		reached := false
		for end := time.Now().Add([]time.Duration{100 * time.Millisecond, patience}[i]); !reached && time.Now().Before(end); {
			reached, err = MajorityAnswers(t.Context(), from, secret, members, 20*time.Millisecond)
			nettest.Must(t, err)
		}
		if reached != (i == 1) {
			t.Errorf("%d of 3 are a majority: %t", i+1, reached)
		}
	}
}
