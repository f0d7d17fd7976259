package carrier

import (
	"net/netip"
	"time"

	"github.com/emiago/sipgo/sip"
	"golang.org/x/time/rate"

	"stayline/internal/lab/endpoint/link"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	edgeTag = "edge"
	// announceEvery bounds how long a share that started late, or missed a frame, has a wrong binding.
	announceEvery = 500 * time.Millisecond
)

// edge is a trunk's SIP address.
type edge struct {
	config    *Config
	trunk     scenario.Trunk
	port      *link.Port
	tunnel    *link.Port
	registrar *registrar
	reinvites *rate.Limiter
	// responses holds the answers to recent REGISTERs by branch, so that a retransmission is not judged again.
	responses map[string][]byte
}

func newEdge(config *Config, trunk scenario.Trunk, tunnel *link.Port) (*edge, error) {
	port, err := config.Network.Bind(config.Hosts[trunk.Index], link.Conditions{RTT: trunk.RTT})
	if err != nil {
		return nil, err
	}
	e := &edge{
		config: config, trunk: trunk, port: port, tunnel: tunnel, responses: map[string][]byte{},
		registrar: newRegistrar(trunk, config.Scenario), reinvites: rate.NewLimiter(rate.Inf, 0),
	}
	if limit := config.Scenario.TrunkReinvitesPerSecond; limit > 0 {
		e.reinvites = rate.NewLimiter(rate.Limit(limit), limit)
	}
	port.Receive = e.receive
	if trunk.Registers {
		config.World.Loop.After(announceEvery, e.keepAnnouncing)
	}
	return e, nil
}

func (e *edge) receive(data []byte, from netip.AddrPort) {
	m, err := ua.Parse(data, from, nil)
	if err != nil {
		return
	}
	f := frame{kind: fromCluster, trunk: uint16(e.trunk.Index), peer: from, message: data}
	share, known := ua.ShareOf(m)
	switch {
	case m.Status != 0:
	case m.Method == "REGISTER":
		e.register(m)
		return
	case m.ToTag != "":
		if m.Method == "INVITE" && !e.reinvites.Allow() {
			f.refusal = sip.StatusServiceUnavailable
		}
	default:
		if !known {
			share, known = e.config.ShareOf(m.URI.User)
		}
		if held, ok := e.registrar.held(time.Now()); e.trunk.Registers && (!ok || held.source != from) {
			f.refusal = sip.StatusForbidden
		}
	}
	if !known || share >= len(e.config.Tunnels) {
		share = e.config.World.Share // Whose agent answers OPTIONS, and refuses what belongs to no call.
	}
	e.tunnel.Send(f.bytes(), e.config.Tunnels[share])
}

func (e *edge) register(m *ua.Message) {
	world := e.config.World
	response := e.responses[m.Branch]
	if response == nil {
		status, headers, event := e.registrar.register(m, time.Now())
		response = ua.Response(m, status, edgeTag, "", headers...)
		if event != nil {
			world.Log(trace.Event{TrunkBinding: event})
			e.announce()
		}
		e.responses[m.Branch] = response
		world.Loop.After(ua.TransactionTimeout, func() { delete(e.responses, m.Branch) })
	}
	e.port.Send(response, m.Peer)
}

func (e *edge) keepAnnouncing() {
	e.announce()
	e.config.World.Loop.After(announceEvery, e.keepAnnouncing)
}

func (e *edge) announce() {
	held, _ := e.registrar.held(time.Now())
	data := frame{kind: binding, trunk: uint16(e.trunk.Index), peer: held.target}.bytes()
	for _, share := range e.config.Tunnels {
		e.tunnel.Send(data, share)
	}
}
