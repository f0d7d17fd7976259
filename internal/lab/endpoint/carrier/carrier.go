// Package carrier plays the trunks. Each has one SIP address, its edge, in one share. The edge is the registrar and
// applies the carrier's limits, and hands each dialog through a tunnel to the share that has the call's tenant, so
// that both ends of every call are in one process.
package carrier

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/link"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// Config describes the carriers as one share sees them.
type Config struct {
	World    *ua.World
	Network  *link.Network
	Scenario *scenario.Scenario
	Trunks   []scenario.Trunk
	Hosts    []netip.AddrPort // By trunk.
	Pinned   []netip.AddrPort // By trunk: where one that does not register sends its calls.
	Tunnels  []netip.AddrPort // By share. Trunk i's edge is in share i modulo their number.
	// ShareOf says which share takes calls to a number.
	ShareOf   func(number string) (int, bool)
	Habits    func(scenario.Trunk) audio.Habits
	AudioHost func() *audio.Host
}

// Carrier is this share's part of a trunk.
type Carrier struct {
	*ua.Agent
	flow *tunnelFlow
}

// Ready says whether the carrier has somewhere to send calls.
func (c *Carrier) Ready() bool { return c.flow.server.IsValid() }

// A frame in the tunnel is its kind, a trunk, a status and an address, and then a SIP message.
type frame struct {
	kind    frameKind
	trunk   uint16
	refusal uint16
	peer    netip.AddrPort
	message []byte
}

type frameKind byte

const (
	fromCluster frameKind = iota
	toCluster
	binding // The address to which the carrier now sends calls; port 0 for none.

	frameHeaderBytes = 11
)

func (f frame) bytes() []byte {
	data := binary.BigEndian.AppendUint16([]byte{byte(f.kind)}, f.trunk)
	data = binary.BigEndian.AppendUint16(data, f.refusal)
	data = binary.BigEndian.AppendUint16(data, f.peer.Port())
	var ip [4]byte
	copy(ip[:], f.peer.Addr().AsSlice())
	return append(append(data, ip[:]...), f.message...)
}

func readFrame(data []byte) frame {
	f := frame{
		kind: frameKind(data[0]), trunk: binary.BigEndian.Uint16(data[1:]), refusal: binary.BigEndian.Uint16(data[3:]),
		message: data[frameHeaderBytes:],
	}
	if port := binary.BigEndian.Uint16(data[5:]); port != 0 {
		f.peer = netip.AddrPortFrom(netip.AddrFrom4([4]byte(data[7:])), port)
	}
	return f
}

// Start opens this share's edges and tunnel, and returns its part of every trunk.
func Start(config Config) ([]*Carrier, error) {
	world := config.World
	tunnel, err := config.Network.Bind(config.Tunnels[world.Share], link.Conditions{Lossless: true})
	if err != nil {
		return nil, err
	}
	carriers, edges := make([]*Carrier, len(config.Trunks)), make([]*edge, len(config.Trunks))
	for i, trunk := range config.Trunks {
		home := i % len(config.Tunnels)
		if home == world.Share {
			if edges[i], err = newEdge(&config, trunk, tunnel); err != nil {
				return nil, err
			}
		}
		flow := &tunnelFlow{tunnel: tunnel, edge: config.Tunnels[home], trunk: uint16(i), host: config.Hosts[i]}
		if !trunk.Registers {
			flow.server = config.Pinned[i]
		}
		carriers[i] = &Carrier{flow: flow, Agent: &ua.Agent{
			World: world, Party: trace.Party{Phone: -1, Trunk: i, Transport: string(scenario.UDP)}, Quirks: trunk.Quirks,
			Habits: config.Habits(trunk), User: trunk.Name, Domain: config.Hosts[i].Addr().String(),
			Flows: []ua.Flow{flow}, AudioHost: config.AudioHost,
		}}
		if trunk.Quirks.Challenges {
			carriers[i].Challenger = newChallenger(trunk)
		}
	}
	tunnel.Receive = func(data []byte, from netip.AddrPort) {
		if len(data) < frameHeaderBytes || !slices.Contains(config.Tunnels, from) {
			return
		}
		switch f := readFrame(data); {
		case int(f.trunk) >= len(carriers):
		case f.kind != toCluster:
			carriers[f.trunk].receive(f)
		case edges[f.trunk] != nil && f.peer.IsValid():
			edges[f.trunk].port.Send(f.message, f.peer)
		}
	}
	return carriers, nil
}

func (c *Carrier) receive(f frame) {
	if f.kind == binding {
		c.flow.server = f.peer
	} else if m, err := ua.Parse(f.message, f.peer, c.flow); err == nil {
		m.Refusal = int(f.refusal)
		c.Handle(m)
	}
}

// tunnelFlow reaches the cluster through a trunk's edge.
type tunnelFlow struct {
	tunnel             *link.Port
	trunk              uint16
	edge, host, server netip.AddrPort
}

func (t *tunnelFlow) Send(data []byte, to netip.AddrPort) {
	t.tunnel.Send(frame{kind: toCluster, trunk: t.trunk, peer: to, message: data}.bytes(), t.edge)
}

func (t *tunnelFlow) Transport() scenario.Transport { return scenario.UDP }
func (t *tunnelFlow) SentBy() netip.AddrPort        { return t.host }
func (t *tunnelFlow) Server() netip.AddrPort        { return t.server }
func (t *tunnelFlow) Up() bool                      { return true }
