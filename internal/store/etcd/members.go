package etcd

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"stayline/internal/cluster"
	"stayline/internal/codec"
	"stayline/internal/ident"
	"stayline/internal/store"
)

const membersFile = "members"

// MemberStatus is what a client last heard from one member, at most two seconds ago.
type MemberStatus struct {
	cluster.Member
	Alive  bool // It answers and votes.
	Leader bool
}

// Status lists the members, the one most likely to answer quickly first.
func (c *Client) Status() []MemberStatus {
	links, _ := c.ranked()
	statuses := make([]MemberStatus, len(links))
	for i, l := range links {
		heard := l.heard.Load()
		statuses[i] = MemberStatus{Member: l.member, Alive: heard.alive, Leader: i == 0 && heard.alive && heard.leads}
	}
	return statuses
}

// Members lists the members in the order of Status.
func (c *Client) Members() []cluster.Member {
	var members []cluster.Member
	for _, status := range c.Status() {
		members = append(members, status.Member)
	}
	return members
}

// Avoid says that a node seems dead. If it is a member, requests that wait on it go to another at once,
// and new ones try it last until it answers again.
func (c *Client) Avoid(name ident.NodeName) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.member.Name == name && l.doubt() {
			c.announce()
		}
	}
}

// ranked returns the links, best first, and a channel that is closed when it is worth asking again.
// The leader is best, since a follower only passes requests on to it.
func (c *Client) ranked() ([]*link, <-chan struct{}) {
	c.mu.Lock()
	links, changed := slices.Clone(c.links), c.changed
	c.mu.Unlock()
	merit := make(map[*link]uint64, len(links))
	for _, l := range links {
		heard := l.heard.Load()
		switch {
		case !heard.alive:
		case l.doubted.Load():
			merit[l] = 1
		case heard.leads:
			merit[l] = 4*heard.term + 4
		case l.member.Name == c.config.Name:
			merit[l] = 4*heard.term + 3
		default:
			merit[l] = 4*heard.term + 2
		}
	}
	slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(merit[b], merit[a]) })
	return links, changed
}

// ranking is ranked or followersFirst.
type ranking func() ([]*link, <-chan struct{})

// followersFirst spreads the nodes over the healthy followers. The leader's link already carries every write
// once for each follower, and is the first thing to fill in a large cluster.
func (c *Client) followersFirst() ([]*link, <-chan struct{}) {
	links, changed := c.ranked()
	healthy := 0
	for _, l := range links {
		if l.heard.Load().alive && !l.doubted.Load() {
			healthy++
		}
	}
	if healthy > 1 {
		mine := 1 + int(crc32.ChecksumIEEE([]byte(c.config.Name))>>1)%(healthy-1)
		links[0], links[mine] = links[mine], links[0]
	}
	return links, changed
}

// orderFor chooses where reads go. The leader answers soonest, which a takeover needs and a member's few
// lookups may have. But no write applies where a prefix is being listed, and writes are answered by the leader.
func (c *Client) orderFor(reads []store.Txn) ranking {
	if slices.ContainsFunc(reads, func(txn store.Txn) bool { return txn.Urgent }) {
		return c.ranked
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !lists(reads) && slices.ContainsFunc(c.links, func(l *link) bool { return l.member.Name == c.config.Name }) {
		return c.ranked
	}
	return c.followersFirst
}

func lists(txns []store.Txn) bool {
	return slices.ContainsFunc(txns, func(txn store.Txn) bool {
		return slices.ContainsFunc(txn.Reads, func(q store.Query) bool { return q.Prefix })
	})
}

func (c *Client) announce() {
	close(c.changed)
	c.changed = make(chan struct{})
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
	path := filepath.Join(c.config.DataDir, membersFile)
	if err := os.MkdirAll(c.config.DataDir, 0o700); err != nil {
		return err
	}
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = file.Write(members)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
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

// CountVoters asks the members now, since Status lags behind a restart, and stops at enough that vote.
func (c *Client) CountVoters(ctx context.Context, members []cluster.Member, enough int) (count int) {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	c.Introduce(members...)
	links, _ := c.ranked()
	links = slices.DeleteFunc(links, func(l *link) bool { return !slices.Contains(members, l.member) })
	votes := make(chan bool, len(links))
	for _, l := range links {
		go func() {
			answer, err := pb.NewMaintenanceClient(l.conn).Status(ctx, &pb.StatusRequest{}, grpc.WaitForReady(true))
			votes <- err == nil && !answer.IsLearner
		}()
	}
	for range links {
		if count < enough && <-votes {
			count++
		}
	}
	return count
}

// Seats reads Raft's own list of members, linearizably.
func (c *Client) Seats(ctx context.Context) (*pb.MemberListResponse, error) {
	return hedge(ctx, c, c.reading(nil, c.ranked), func(ctx context.Context, conn *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
}

// Raft calls etcd's membership service on the best member, once.
func (c *Client) Raft(ctx context.Context, call func(context.Context, pb.ClusterClient) error) error {
	links, _ := c.ranked()
	return call(ctx, pb.NewClusterClient(links[0].conn))
}
