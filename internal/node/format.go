package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/store/probe"
)

// formatPatience is what a member that is down or frozen adds to a node's start.
const formatPatience = 300 * time.Millisecond

// askFormat is unknown to members of format 1.
const askFormat probe.Method[struct{}, int] = "/format"

func serveFormat(mux *http.ServeMux) {
	askFormat.Serve(mux, func(context.Context, struct{}) (int, error) { return codec.Version, nil })
}

// refuseOldMembers comes before the node writes anything, since members of format 1 could not read it.
func (n *node) refuseOldMembers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, formatPatience)
	defer cancel()
	members := n.store.Members()
	refusals := make([]error, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() {
			if _, err := askFormat.Call(ctx, n.store.Probe(), member.Endpoint, struct{}{}); errors.Is(err, probe.ErrUnknownMethod) {
				refusals[i] = fmt.Errorf("the member %s runs an older version of Stayline (format 1), which cannot work beside this one (format %d): "+
					"stop every node, then start them all with this version", member.Name, codec.Version)
			}
		})
	}
	asking.Wait()
	return cmp.Or(refusals...)
}
