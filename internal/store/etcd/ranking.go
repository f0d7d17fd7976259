package etcd

import (
	"cmp"
	"hash/crc32"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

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

// turnTo sends the writes that wait elsewhere to a new leader. Their patience is four writes, which between sites is
// longer than an election. A member names its new term only once it has committed in it.
func (c *Client) turnTo(leader *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if heard := l.heard.Load(); l != leader && heard.leads && heard.term <= leader.heard.Load().term {
			l.doubt()
		}
	}
	c.announce()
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
