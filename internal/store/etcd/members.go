package etcd

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"stayline/internal/base/codec"
	"stayline/internal/base/durable"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const membersFile = "members"

// MemberStatus is what a client last heard from one member, at most two seconds ago.
type MemberStatus struct {
	cluster.Member
	Alive  bool // It answers and votes.
	Led    bool // It also knows a leader.
	Leader bool
	Prompt bool // It is not thought dead, nor late with an answer.
}

// Status lists the members, the one most likely to answer quickly first.
func (c *Client) Status() []MemberStatus {
	links, _ := c.ranked()
	statuses, term := make([]MemberStatus, len(links)), newestTerm(links)
	for i, l := range links {
		heard := l.heard.Load()
		statuses[i] = MemberStatus{
			Member: l.member, Alive: heard.alive, Led: heard.alive && heard.led, Leader: heard.alive && heard.leads && heard.term == term && !l.doubted.Load(),
			Prompt: heard.alive && !l.suspect(),
		}
	}
	return statuses
}

func newestTerm(links []*link) (term uint64) {
	for _, l := range links {
		term = max(term, l.heard.Load().term)
	}
	return term
}

// Members lists the members in the order of Status.
func (c *Client) Members() []cluster.Member {
	var members []cluster.Member
	for _, status := range c.Status() {
		members = append(members, status.Member)
	}
	return members
}

// Introduce adds members to try, until the store's own list next changes.
func (c *Client) Introduce(members ...cluster.Member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, member := range members {
		if c.ctx.Err() != nil || slices.ContainsFunc(c.links, func(l *link) bool { return l.member == member }) {
			continue
		}
		l, err := c.connect(member)
		if err != nil {
			c.config.Log.Error("cannot use a member of the store", "member", member.Name, "err", err)
			continue
		}
		c.links = append(c.links, l)
		c.announce()
	}
}

func (c *Client) followMembers() {
	c.Mirror(c.ctx, cluster.MembersKey, func(_ store.Revision, changes []store.Entry) {
		for _, entry := range changes {
			members, err := codec.Decode[cluster.Members](entry.Value)
			if entry.Key != cluster.MembersKey || err != nil || len(members.List) == 0 {
				continue
			}
			c.Introduce(members.List...)
			c.keepOnly(members.List)
			if err := c.remember(entry.Value); err != nil {
				c.config.Log.Warn("cannot remember the store's members", "err", err)
			}
		}
	})
}

func (c *Client) keepOnly(members []cluster.Member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = slices.DeleteFunc(c.links, func(l *link) bool {
		gone := !slices.Contains(members, l.member)
		if gone {
			l.cancel()
		}
		return gone
	})
	c.announce()
}

func (c *Client) remember(members []byte) error {
	if c.config.DataDir == "" {
		return nil
	}
	if err := durable.MkdirAll(c.config.DataDir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.config.DataDir, membersFile), members, 0o644)
}

func (c *Client) recall() []cluster.Member {
	if c.config.DataDir == "" {
		return nil
	}
	var members cluster.Members
	data, err := os.ReadFile(filepath.Join(c.config.DataDir, membersFile))
	if err == nil {
		members, err = codec.Decode[cluster.Members](data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.config.Log.Warn("cannot recall the store's members", "err", err)
	}
	return members.List
}

// Seats reads Raft's own list of members, linearizably.
func (c *Client) Seats(ctx context.Context) (*pb.MemberListResponse, error) {
	return hedge(ctx, c, c.reading(nil, c.ranked), func(ctx context.Context, conn *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
}

// At gives a call the connection to one member.
func (c *Client) At(member cluster.Member, call func(grpc.ClientConnInterface) error) error {
	c.Introduce(member)
	links, _ := c.ranked()
	i := slices.IndexFunc(links, func(l *link) bool { return l.member == member })
	if i < 0 {
		return store.ErrClosed
	}
	return call(links[i].conn)
}
