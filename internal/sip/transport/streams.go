package transport

import (
	"slices"
	"strings"

	"stayline/internal/sip"
	"stayline/internal/sip/connection"
)

// streams has a site's connections by Flow.Ports. Several share their ports only if we dialled them with TLS for
// different names: a host may serve each name under another certificate, or have none for it.
type streams map[sip.Flow][]*stream

// nameFor returns the name for which a packet's connection must have been verified; empty if any will do.
func nameFor(packet sip.Packet) string {
	if !packet.Flow.Transport.Secure() {
		return ""
	}
	return strings.ToLower(sip.WithoutPort(packet.Dial))
}

// named returns the stream between a flow's ports that has the name, or nil.
func (s streams) named(flow sip.Flow, name string) *stream {
	return s.first(flow, func(c *stream) bool { return c.name == name })
}

// of returns a stream of exactly the flow, or nil.
func (s streams) of(flow sip.Flow) *stream {
	return s.first(flow, func(c *stream) bool { return c.flow == flow })
}

// carrying returns the stream that may carry a packet, or nil.
func (s streams) carrying(packet connection.Message) *stream {
	flow := packet.Flow
	if c := s.of(flow); c != nil && flow.Connection != 0 { // The peer opened this very one.
		return c
	}
	if packet.Dial != "" {
		return s.named(flow, nameFor(packet.Packet))
	}
	if len(s[flow.Ports()]) > 1 {
		if c := s.first(flow, func(c *stream) bool { return c.flow == flow && c.brought(packet.Label) }); c != nil {
			return c
		}
	}
	return s.of(flow)
}

func (s streams) first(flow sip.Flow, suits func(*stream) bool) *stream {
	list := s[flow.Ports()]
	if i := slices.IndexFunc(list, suits); i >= 0 {
		return list[i]
	}
	return nil
}

// put returns the stream whose place c takes, or nil.
func (s streams) put(c *stream) (replaced *stream) {
	if replaced = s.named(c.flow, c.name); replaced != nil {
		s.remove(replaced)
	}
	s[c.flow.Ports()] = append(s[c.flow.Ports()], c)
	return replaced
}

func (s streams) remove(c *stream) {
	ports := c.flow.Ports()
	if s[ports] = slices.DeleteFunc(s[ports], func(other *stream) bool { return other == c }); len(s[ports]) == 0 {
		delete(s, ports)
	}
}

func (s streams) all() (all []*stream) {
	for _, list := range s {
		all = append(all, list...)
	}
	return all
}
