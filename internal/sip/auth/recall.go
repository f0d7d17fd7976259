package auth

import (
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// Recall comes before Check. It takes a request that Check would refuse for others' wrong passwords, since its phone
// may have proved itself to another server. It calls then, from any goroutine, once it has read the phone's Sources.
// What it does depends neither on the password nor on whether the extension exists.
func (g *Guard) Recall(now time.Time, dir directory.Directory, request *sipgo.Request, flow sip.Flow, then func()) (taken bool) {
	checked := request.Method == sipgo.REGISTER || request.Method == sipgo.SUBSCRIBE || !request.To().Params.Has("tag")
	if !checked || !Signed(request) {
		return false
	}
	claimed := claimedAccount(dir, request)
	if !g.doubts(now, dir, &claimed, request, flow) {
		return false
	}
	g.Sources(claimed.Caller, func(sources []netip.AddrPort) {
		for _, source := range sources {
			g.Trust(claimed.Caller, source)
		}
		then()
	})
	return true
}

func (g *Guard) doubts(now time.Time, dir directory.Directory, claimed *account, request *sipgo.Request, flow sip.Flow) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.throttle.allows(now, claimed.attempt(flow)) {
		return false
	}
	_, fresh := g.nonces.open(now, credentialsFor(request, g.decoys.schemeFor(now, dir, claimed).realm).nonce, request, flow)
	return fresh && g.throttle.mayRead(now, claimed.attempt(flow))
}
