package site

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/trace"
)

const (
	// Afterglow is how long a faulted node's link is watched after the fault, for what it had queued.
	Afterglow = 3 * time.Second
	// emissionLength is the most time that one judge.Emission covers.
	emissionLength = 10 * time.Millisecond
)

// Emitted gathers those of a server's frames that need a lease.
type Emitted struct {
	List []judge.Emission

	node     config.Node
	services []netip.Addr
	latest   map[stream]int // Places in List.
}

type stream struct {
	source   netip.Addr
	protocol string
}

// Emitted returns an empty list for one of the layout's servers.
func (l *Layout) Emitted(node config.Node) *Emitted {
	return &Emitted{node: node, services: slices.Concat(l.Addresses()...), latest: map[stream]int{}}
}

// Add takes a frame that the server's machine sent.
func (e *Emitted) Add(frame network.Frame) {
	if !e.needsLease(frame) {
		return
	}
	key, at := stream{frame.From.Addr(), frame.Protocol}, trace.At(frame.At)
	i, known := e.latest[key]
	if !known || at.Sub(e.List[i].From) > emissionLength {
		i, e.latest[key] = len(e.List), len(e.List)
		e.List = append(e.List, judge.Emission{Node: e.node.Name, Source: key.source, Protocol: key.protocol, From: at})
	}
	e.List[i].To = max(e.List[i].To, at)
	e.List[i].Packets++
}

// needsLease goes by ports where a fixed service address is also the node's own.
func (e *Emitted) needsLease(frame network.Frame) bool {
	node, from := &e.node, frame.From.Port()
	service := slices.Contains(e.services, frame.From.Addr())
	if frame.From.Addr() != node.Endpoint.Addr() {
		return service
	}
	sip := from == node.SIP.Port || from == node.SIP.TLSPort || from == node.SIP.WSSPort
	audio := frame.Protocol == "udp" && from >= node.Media.FirstPort && from <= node.Media.LastPort
	return service && (sip || audio) || frame.To.Port() == node.Endpoint.For(ident.MediaLink).Port()
}
