package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
)

// realCalls is one server's share at either size.
const realCalls = 700

// placeCalls sets up calls with audio at one server, for the commands that need an owner. It returns their ids.
func placeCalls(ctx context.Context, client *api.Client, at api.Node) ([]ident.CallID, error) {
	log, err := history.Create("phones.log")
	if err != nil {
		return nil, err
	}
	open := func(i int) (*agent.Agent, error) {
		tenant, extension := phone(i)
		party, err := agent.New(ctx, agent.Config{
			Name: fmt.Sprint(i), User: extension, Domain: tenant + ".example", Password: fmt.Sprint("second-", i), Log: log,
			Local:   netip.AddrFrom4([4]byte{127, 8, byte(i / 250), byte(1 + i%250)}),
			Servers: []netip.AddrPort{netip.AddrPortFrom(at.Addresses[0], 5060)},
		})
		if err != nil {
			return nil, err
		}
		if status := party.Register(3600).Status; status != 200 {
			return nil, fmt.Errorf("phone %d got %d to its REGISTER", i, status)
		}
		return party, nil
	}
	for n := range realCalls {
		caller, err := open(10 * n)
		if err != nil {
			return nil, err
		}
		callee, err := open(10*n + 5)
		if err != nil {
			return nil, err
		}
		rings := callee.Expect(caller.User, n, time.Minute)
		_, settled, err := caller.Dial(n, caller.User, "sip:"+callee.User+"@"+callee.Domain)
		if err != nil {
			return nil, err
		}
		select {
		case leg := <-rings:
			leg.Answer()
			<-settled
		case <-settled:
			return nil, fmt.Errorf("call %d did not ring", n)
		}
	}
	var ids []ident.CallID
	for call, err := range api.List[api.Call](ctx, client, "/v1/calls", map[string][]string{"node": {string(at.Name)}}) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, call.ID)
	}
	if len(ids) != realCalls {
		return nil, fmt.Errorf("%s owns %d calls, not %d", at.Name, len(ids), realCalls)
	}
	return ids, nil
}
