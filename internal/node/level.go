package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"stayline/internal/base/clock"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger/opening"
	"stayline/internal/store/probe"
)

// askLevel is unknown to the releases that serve below level.Oldest.
const askLevel probe.Method[struct{}, int] = "/level"

func serveLevel(mux *http.ServeMux) {
	askLevel.Serve(mux, func(context.Context, struct{}) (int, error) { return int(level.Highest), nil })
}

// awaitOldestLevel returns once the cluster is at a level at which this build serves. It raises an older cluster whose
// members were all stopped and given this release, and ends the node in one that an earlier release still runs.
func (n *node) awaitOldestLevel(ctx context.Context) error {
	for n.view.Load().Level < level.Oldest {
		if err := opening.ReachOldest(ctx, n.store, n.ledger, n.refuseEarlierReleases); errors.As(err, new(mistake)) {
			return err
		}
		if !clock.Pause(ctx, formatPoll) {
			return ctx.Err()
		}
	}
	return nil
}

func (n *node) refuseEarlierReleases(ctx context.Context, view *cluster.View) error {
	switch answered, old := n.askMembers(ctx, view.Members.List, askLevel); {
	case old != "":
		return mistake{fmt.Errorf("the cluster is at level %d, and its member %s runs an earlier release. A rolling upgrade to this release starts at level %d: "+
			"install b9838188 on every node, this one too, and run `stayline upgrade finish` first. Or stop every node, and start them all with this release",
			view.Level, old, level.Oldest)}
	case answered <= len(view.Members.List)/2:
		return errors.New("too few members have said which release they run")
	}
	return nil
}
