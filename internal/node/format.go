package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
	"stayline/internal/store/probe"
)

const (
	// formatPatience is what a member that is down or frozen adds to a node's start.
	formatPatience = 300 * time.Millisecond
	formatPoll     = 10 * time.Millisecond
)

// askFormat is unknown to members of format 1.
const askFormat probe.Method[struct{}, int] = "/format"

func serveFormat(mux *http.ServeMux) {
	askFormat.Serve(mux, func(context.Context, struct{}) (int, error) { return codec.Version, nil })
}

// awaitOwnFormat lets the node write once a member that follows a leader has shown that it reads this format.
// Silence shows nothing, so until then it keeps looking for members of format 1.
func (n *node) awaitOwnFormat(ctx context.Context, writable chan<- struct{}) error {
	group, asking := errgroup.WithContext(ctx)
	asking, stop := context.WithCancel(asking)
	defer stop()
	group.Go(func() (err error) {
		for err == nil && clock.Pause(asking, formatPatience) {
			err = n.refuseOldMembers(asking)
		}
		return err
	})
	group.Go(func() error {
		for asking.Err() == nil && clock.Pause(asking, formatPoll) {
			if slices.ContainsFunc(n.store.Status(), func(s etcd.MemberStatus) bool { return s.Led && n.readsOwnFormat(asking, s.Endpoint) }) {
				close(writable)
				stop()
			}
		}
		return nil
	})
	return group.Wait()
}

func (n *node) readsOwnFormat(ctx context.Context, member ident.Endpoint) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*formatPatience)
	defer cancel()
	_, err := askFormat.Call(ctx, n.store.Probe(), member, struct{}{})
	return err == nil
}

// refuseOldMembers names a member of format 1, which could not read what this node writes.
func (n *node) refuseOldMembers(ctx context.Context) error {
	if _, old := n.askMembers(ctx, n.store.Members(), askFormat); old != "" {
		return fmt.Errorf("the member %s runs an older version of Stayline (format 1), which cannot work beside this one (format %d): "+
			"stop every node, then start them all with this version", old, codec.Version)
	}
	return nil
}

// askMembers counts the members that answer a question, and names one whose release does not know it.
func (n *node) askMembers(ctx context.Context, members []cluster.Member, question probe.Method[struct{}, int]) (answered int, old ident.NodeName) {
	ctx, cancel := context.WithTimeout(ctx, formatPatience)
	defer cancel()
	failures := make([]error, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { _, failures[i] = question.Call(ctx, n.store.Probe(), member.Endpoint, struct{}{}) })
	}
	asking.Wait()
	for i, err := range failures {
		if err == nil {
			answered++
		} else if errors.Is(err, probe.ErrUnknownMethod) {
			old = cmp.Or(old, members[i].Name)
		}
	}
	return answered, old
}
