package sim

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/server/health"
)

// noticeTime is the longest that the real links take to find a fault.
const noticeTime = 2800 * time.Millisecond

// ailments are a node's faults that leave its lease alone, each with the time at which it began. Only stories set them.
type ailments struct {
	noAudioTo, noSignallingTo map[*node]time.Duration
	starvedAt, audioBlockedAt time.Duration
	drawing                   drawing
	drawTime                  time.Duration    // That its hook takes.
	noStore                   bool             // Its requests to the store wait.
	standing                  cluster.Standing // Its last incarnation's.
	troubles                  map[trouble.Kind]bool
}

// drawing is what becomes of a node's attempts to draw an address.
type drawing int

const (
	drawsWell   drawing = iota
	cannotDraw          // It knows beforehand, as with an interface that is down.
	drawFails           // As when the cloud refuses its hook.
	drawHangs           // As when its hook gets no answer.
	drawsInVain         // As when the switch ignores its announcements.
)

var errDraw = errors.New("the address cannot be drawn")

func (n *node) draws(ip netip.Addr) bool {
	return n.drawing == drawsWell && cluster.Server{Segments: n.segments()}.OnSegment(ip) &&
		(n.mode != config.ModeFixed || slices.ContainsFunc(n.own, func(own cluster.Address) bool { return own.IP == ip }))
}

func (n *node) noteLimping(view *cluster.View) {
	if latest, found := view.Latest(n.name); found {
		n.standing = latest.Standing
	}
}

// firstStanding is what the node's next incarnation joins with.
func (n *node) firstStanding() cluster.Standing {
	switch {
	case n.standing.SetAside():
		return n.standing
	case n.current != nil && n.current.stalled:
		return cluster.Unfit
	}
	return cluster.OnProbation
}

func (n *node) raise(kind trouble.Kind, _ string) {
	if n.troubles == nil {
		n.troubles = map[trouble.Kind]bool{}
	}
	n.troubles[kind] = true
}

// findsSilent reports whether the probes to a node have been unanswered for long enough for that.
func (in *incarnation) findsSilent(other *node) bool {
	const silentAfter = 280 * time.Millisecond
	n := in.node
	return slices.ContainsFunc([]time.Duration{n.noAudioTo[other], other.noAudioTo[n]}, func(began time.Duration) bool {
		return began != 0 && in.world.now-began >= silentAfter+n.way(other)
	})
}

// passesAudio reports whether audio reaches another node, if need be by way of a third.
func (in *incarnation) passesAudio(to *node) bool {
	n := in.node
	if !in.findsSilent(to) {
		return n.reaches(to) && n.noAudioTo[to] == 0
	}
	return slices.ContainsFunc(in.world.nodes, func(third *node) bool {
		return third != n && third != to && third.current != nil && third.current.open() && third.reaches(to) && n.noAudioTo[third]+third.noAudioTo[to] == 0
	})
}

// vitals is what the incarnation's probes would show by now.
func (in *incarnation) vitals() health.Vitals {
	w, n := in.world, in.node
	noticed := func(began time.Duration) bool { return began != 0 && w.now-began >= noticeTime }
	vitals := health.Vitals{Vitals: media.Vitals{Late: n.starvedAt != 0, Starved: noticed(n.starvedAt)}, Slack: in.holder.Slack()}
	for inc := range in.view.Servers {
		other := w.incarnations[inc]
		if other == nil || other == in {
			continue
		}
		quality := media.LinkQuality{PeerStarved: noticed(other.node.starvedAt)}
		if noticed(n.noAudioTo[other.node]) || noticed(other.node.noAudioTo[n]) {
			quality = media.LinkQuality{Loss: 1, Bad: true}
		}
		quality.Silent = in.findsSilent(other.node)
		if quality.RoundTrip = 2 * n.way(other.node); quality != (media.LinkQuality{}) {
			if vitals.Links == nil {
				vitals.Links = map[ident.Incarnation]media.LinkQuality{}
			}
			vitals.Links[inc] = quality
		}
		if noticed(n.noSignallingTo[other.node]) || in.self.Standing.SetAside() && noticed(other.node.noSignallingTo[n]) {
			vitals.Unconnected = append(vitals.Unconnected, inc)
		}
	}
	return vitals
}
