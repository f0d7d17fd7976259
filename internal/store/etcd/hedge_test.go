package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// leader is the first of three members that answer nothing but polls.
type leader struct {
	*link
	client *Client
	delay  atomic.Int64
}

func newLeader(t *testing.T) *leader {
	c := &Client{ctx: t.Context(), changed: make(chan struct{})}
	first := &leader{client: c}
	for id := uint64(1); id <= 3; id++ {
		l := &link{member: cluster.Member{Name: ident.NodeName(fmt.Sprint(id))}, ctx: c.ctx, wake: make(chan struct{}, 1)}
		l.heard.Store(&hearing{})
		l.onLead = func() { c.turnTo(l) }
		l.status = func(ctx context.Context) (*pb.StatusResponse, error) {
			if clock.Pause(ctx, time.Millisecond); id == 1 {
				clock.Pause(ctx, time.Duration(first.delay.Load()))
			}
			return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: id}, Leader: 1, RaftTerm: 1}, ctx.Err()
		}
		c.links = append(c.links, l)
	}
	for _, l := range c.links {
		go l.keepWarm(slog.New(slog.DiscardHandler))
	}
	time.Sleep(time.Second)
	first.link = c.links[0]
	return first
}

func TestASlowWriteIsCopiedOnlyIfTheLeaderIsGone(t *testing.T) {
	const patience, takes = 600 * time.Millisecond, 1800 * time.Millisecond
	for name, test := range map[string]struct {
		event  func(*leader)
		copied bool
	}{
		"it answers": {func(*leader) {}, false},
		"another request was slow there": {func(l *leader) {
			l.doubt()
			l.client.turnTo(l.link)
		}, false},
		"it is late with somebody else's polls": {func(l *leader) {
			l.delay.Store(int64(2 * usualPatience))
			for clock.Pause(l.ctx, usualPatience) {
				l.refresh()
			}
		}, false},
		"it is silent": {func(l *leader) { l.delay.Store(int64(time.Hour)) }, true},
		"it was slow, and is reported dead": {func(l *leader) {
			l.doubt()
			l.client.Avoid(l.member.Name)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			for at := time.Millisecond; at < patience; at += 37 * time.Millisecond {
				synctest.Test(t, func(t *testing.T) {
					l := newLeader(t)
					time.AfterFunc(at, func() { test.event(l) })
					if copies, err := l.client.CopiesOfASlowWrite(t.Context(), patience, takes); copies > 1 != test.copied || err != nil {
						t.Errorf("with that after %v, %d copies were sent: %v", at, copies, err)
					}
				})
			}
		})
	}
}
