package holder

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
)

// Where the network takes long to move an address, a planned move begins with that. The holder invites the heir to draw
// the address, and goes on serving it. It hands it over when the first packet has reached the heir, and that is then as quick
// as on any network. Nothing of an invitation is stored: it gives the heir no right to answer for the address.
const (
	// InviteEvery is how often Check must be called. Each invitation is repeated then, and each repeat is answered.
	InviteEvery = 100 * time.Millisecond
	// An heir has failed when its requests have for failingTime, or when the address has not come overdueTime after the longest move.
	// It is then not invited for shunTime.
	failingTime, overdueTime, shunTime = time.Second, 30 * time.Second, 20 * time.Second
)

// Network lets an heir draw an address ahead of its hand-over. See address.Ahead.
type Network interface {
	Draw(ip netip.Addr, epoch ident.Epoch) cluster.Progress
	Abandon(ip netip.Addr)
	Watch(ip netip.Addr) (stop func())
	Unclaimed(ip netip.Addr) bool
	Yield(ip netip.Addr) bool
	Idle(ip netip.Addr) bool
	Reclaim(ip netip.Addr, refused bool)
}

// invitation is what either of its servers knows of one.
type invitation struct {
	other          ident.Incarnation
	epoch          ident.Epoch // That which the heir is to have.
	since, heardAt time.Time
	failingSince   time.Time
}

// lookout is an heir's for an invitation that has been withdrawn: a request that seemed to fail may yet take effect.
type lookout struct {
	*invitation
	stop func()
}

// Invitations are those that the server has made and those that it has accepted.
type Invitations struct {
	*Mover
	network        Network
	made, accepted map[netip.Addr]*invitation
	withdrawn      map[netip.Addr]lookout
	shunned        map[ident.Incarnation]time.Time // Until when.
}

// NewInvitations has the mover's planned moves begin with an invitation, if moves are slow.
func NewInvitations(mover *Mover, network Network) *Invitations {
	mover.invitations = &Invitations{
		Mover: mover, network: network, withdrawn: map[netip.Addr]lookout{},
		made: map[netip.Addr]*invitation{}, accepted: map[netip.Addr]*invitation{}, shunned: map[ident.Incarnation]time.Time{},
	}
	return mover.invitations
}

// precede reports whether the address's planned moves begin with an invitation.
func (v *Invitations) precede(address cluster.Address, heir ident.Incarnation) bool {
	return v != nil && v.addresses.Move.Slow() && !address.Fixed && v.View.Servers[heir].CanServe(address)
}

// invite does nothing while the address is on its way, from here or to here: a second request may restart the first.
func (v *Invitations) invite(address cluster.Address, heir ident.Incarnation) {
	if v.made[address.IP] != nil || v.departures[address.IP] != nil {
		return
	}
	if _, shunned := v.shunned[heir]; shunned {
		heir = v.Plan.Without(slices.Collect(maps.Keys(v.shunned))...).Holder(address.IP)
	}
	if heir != v.Self && v.network.Yield(address.IP) {
		v.made[address.IP] = &invitation{other: heir, epoch: address.Epoch + 1, since: v.Now(), heardAt: v.Now()}
		v.Log.Info("address offered", "address", address.IP, "to", v.View.Servers[heir].Name)
		v.send(address.IP, v.made[address.IP], 0)
	}
}

func (v *Invitations) send(ip netip.Addr, i *invitation, progress cluster.Progress) {
	v.SendPeer(i.other, peer.Message{Invitation: &peer.Invitation{IP: ip, Epoch: i.epoch, Progress: progress}})
}

// Receive takes an invitation, or the answer to one.
func (v *Invitations) Receive(from ident.Incarnation, message peer.Invitation) {
	ip := message.IP
	if message.Progress != 0 {
		if i := v.made[ip]; i != nil && i.other == from && i.epoch == message.Epoch && v.stands(ip, i) {
			v.answered(ip, i, message.Progress)
		} else if message.Progress == cluster.Arrived {
			v.strayed(ip, &invitation{other: from, epoch: message.Epoch})
		}
		return
	}
	switch i := (&invitation{other: from, epoch: message.Epoch, heardAt: v.Now()}); {
	case i.epoch == 0 && v.accepted[ip] != nil && v.accepted[ip].other == from:
		v.accepted[ip].since = v.Now()
		v.withdrawn[ip] = lookout{v.accepted[ip], v.network.Watch(ip)}
		v.abandon(ip)
	case v.View.Addresses[ip].Epoch >= i.epoch:
	case !v.addresses.Move.Slow():
		v.send(ip, i, cluster.Unseen)
	case v.Draining() && v.accepted[ip] == nil:
		v.send(ip, i, cluster.Failing)
	default:
		v.endLookout(ip)
		v.accepted[ip] = i
		v.Report(ip)
	}
}

// Report tells an address's holder how far it has come, if this server has been invited to draw it.
func (v *Invitations) Report(ip netip.Addr) {
	if i := v.accepted[ip]; i != nil && !v.addresses.Holds(ip) {
		v.send(ip, i, v.network.Draw(ip, i.epoch))
	} else if l, watches := v.withdrawn[ip]; watches {
		v.send(ip, l.invitation, cluster.Arrived)
	}
}

// strayed lets an address follow its packets to an heir that had failed, unless a later request is to move them again.
func (v *Invitations) strayed(ip netip.Addr, to *invitation) {
	next := v.made[ip]
	if !v.stands(ip, to) || !v.View.Live(to.other) || !v.network.Unclaimed(ip) || next != nil && next.failingSince.IsZero() {
		return
	}
	if next != nil {
		v.send(ip, &invitation{other: next.other}, 0)
	}
	v.answered(ip, to, cluster.Arrived)
}

func (v *Invitations) endLookout(ip netip.Addr) {
	if l, watches := v.withdrawn[ip]; watches {
		l.stop()
		delete(v.withdrawn, ip)
	}
}

func (v *Invitations) answered(ip netip.Addr, i *invitation, progress cluster.Progress) {
	if i.heardAt, i.failingSince = v.Now(), cmp.Or(i.failingSince, v.Now()); progress != cluster.Failing {
		i.failingSince = time.Time{}
	}
	switch {
	case progress == cluster.Arrived, progress == cluster.Due && v.network.Idle(ip):
		v.addresses.drawnAway[ip] = true
		v.handOver(ip, i)
	case progress == cluster.Unseen:
		v.handOver(ip, i)
	}
}

func (v *Invitations) handOver(ip netip.Addr, i *invitation) {
	delete(v.made, ip)
	v.handAddress(v.View.Addresses[ip], i.other)
}

// stands reports whether the address has not left in some other way.
func (v *Invitations) stands(ip netip.Addr, i *invitation) bool {
	return v.addresses.Holds(ip) && v.View.Addresses[ip].Epoch+1 == i.epoch && v.departures[ip] == nil
}

// Check repeats the invitations, and ends those that have come to nothing.
func (v *Invitations) Check() {
	// A server that is silent for so long and is not fenced has only lost its link to this one.
	unlinked := v.addresses.Move.Patience() + 2*time.Second
	maps.DeleteFunc(v.shunned, func(inc ident.Incarnation, until time.Time) bool { return v.Now().After(until) || !v.View.Live(inc) })
	for _, ip := range slices.SortedFunc(maps.Keys(v.made), netip.Addr.Compare) {
		switch i := v.made[ip]; {
		case !v.stands(ip, i):
			delete(v.made, ip)
		case !v.View.Live(i.other) || v.left(i) <= 0 || !i.failingSince.IsZero() && v.Now().Sub(i.failingSince) >= failingTime:
			v.Log.Warn("a server has not drawn the address that it was offered, which stays here", "address", ip, "server", v.View.Servers[i.other].Name)
			delete(v.made, ip)
			v.shunned[i.other] = v.Now().Add(v.addresses.Move.Usual + shunTime)
			v.send(ip, &invitation{other: i.other}, 0)
			v.network.Reclaim(ip, !i.failingSince.IsZero())
		case v.Now().Sub(i.heardAt) > unlinked && v.network.Idle(ip):
			v.handOver(ip, i)
		default:
			v.send(ip, i, 0)
		}
	}
	for _, ip := range slices.SortedFunc(maps.Keys(v.accepted), netip.Addr.Compare) {
		if i := v.accepted[ip]; v.View.Addresses[ip].Epoch >= i.epoch || v.Now().Sub(i.heardAt) > unlinked {
			v.abandon(ip)
		}
	}
	for ip, l := range v.withdrawn {
		if v.View.Addresses[ip].Epoch >= l.epoch || v.left(l.invitation) <= 0 {
			v.endLookout(ip)
		}
	}
}

func (v *Invitations) abandon(ip netip.Addr) {
	delete(v.accepted, ip)
	v.network.Abandon(ip)
}

func (v *Invitations) left(i *invitation) time.Duration {
	return i.since.Add(v.addresses.Move.Longest + overdueTime).Sub(v.Now())
}

// Pending returns for how long an address may yet be on its way from here or to here.
func (v *Invitations) Pending() (longest time.Duration) {
	if len(v.accepted) > 0 {
		longest = v.addresses.Move.Longest
	}
	for _, i := range v.made {
		longest = max(longest, v.left(i))
	}
	return longest
}
