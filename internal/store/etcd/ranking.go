package etcd

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// Avoid says that a node seems dead. If it is a member, requests that wait on it go to another at once,
// and new ones try it last until it answers again.
func (c *Client) Avoid(name ident.NodeName) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.member.Name == name && l.shun() {
			c.announce()
			for _, other := range c.links { // Others may have been lost with it.
				other.refresh()
			}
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
			l.shun()
		}
	}
	c.announce()
}

// ranked returns the links, best first, and a channel that is closed when it is worth asking again.
// The leader is best, since a follower only passes requests on to it. Then comes the nearest that has a leader.
func (c *Client) ranked() ([]*link, <-chan struct{}) {
	c.mu.Lock()
	links, changed := slices.Clone(c.links), c.changed
	c.mu.Unlock()
	merits := make(map[*link]merit, len(links))
	for _, l := range links {
		merits[l] = c.meritOf(l)
	}
	slices.SortStableFunc(links, func(a, b *link) int { return merits[b].compare(merits[a]) })
	return links, changed
}

// nearestFirst is ranked, but puts a follower first that is nearer than the leader.
func (c *Client) nearestFirst() ([]*link, <-chan struct{}) {
	links, changed := c.ranked()
	if len(links) > 1 && c.meritOf(links[1]).standing >= following && links[1].roundTrip()+sameDistance < links[0].roundTrip() {
		links[0], links[1] = links[1], links[0]
	}
	return links, changed
}

// Nearest returns the member that is likely to answer first from its own copy.
func (c *Client) Nearest() cluster.Member {
	links, _ := c.nearestFirst()
	return links[0].member
}

// standing is what a member can do for a request.
type standing int

const (
	down standing = iota
	suspect
	leaderless
	following
	leading
)

// sameDistance is the difference between round trips that does not count.
const sameDistance = 5 * time.Millisecond

type merit struct {
	term     uint64
	standing standing
	distance int // In steps of sameDistance, and -1 for the node's own member.
}

func (c *Client) meritOf(l *link) merit {
	heard := l.heard.Load()
	m := merit{heard.term, leaderless, int(l.roundTrip() / sameDistance)}
	switch {
	case !heard.alive:
		m.term, m.standing = 0, down
	case l.suspect():
		m.term, m.standing = 0, suspect
	case heard.leads:
		m.standing = leading
	case heard.led:
		m.standing = following
	}
	if l.member.Name == c.config.Name {
		m.distance = -1
	}
	return m
}

func (m merit) compare(other merit) int {
	return cmp.Or(cmp.Compare(m.term, other.term), cmp.Compare(m.standing, other.standing), cmp.Compare(other.distance, m.distance))
}

// ranking is ranked or followersFirst.
type ranking func() ([]*link, <-chan struct{})

// followersFirst spreads the nodes over the healthy followers that are no farther than the leader, nor on a way round to
// it. The leader's link already carries every write once for each follower, and is the first thing to fill in a large cluster.
func (c *Client) followersFirst() ([]*link, <-chan struct{}) {
	links, changed := c.ranked()
	near, nearest := 0, time.Duration(0)
	for _, l := range links[1:] {
		if nearest = cmp.Or(nearest, l.roundTrip()); c.meritOf(l).standing < following || l.roundTrip() > min(nearest, links[0].roundTrip())+sameDistance {
			break
		}
		near++
	}
	if near > 0 {
		mine := 1 + int(crc32.ChecksumIEEE([]byte(c.config.Name))>>1)%near
		links[0], links[mine] = links[mine], links[0]
	}
	return links, changed
}

// orderFor chooses where reads go. The leader answers soonest, which a takeover needs and a member's few
// lookups may have. But no write applies where a prefix is being listed, and writes are answered by the leader.
func (c *Client) orderFor(reads []store.Txn) ranking {
	if urgent(reads) {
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
