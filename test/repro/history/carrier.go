package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// accept has a carrier on TCP take the servers' connections.
func (a *agent) accept() {
	listener, err := net.Listen("tcp4", a.sentBy)
	check(err)
	for {
		conn, err := listener.Accept()
		check(err)
		peer, stream := conn.RemoteAddr().(*net.TCPAddr).AddrPort(), make(chan string, 4096)
		world.Lock()
		a.streams[peer] = stream
		world.Unlock()
		go a.carry(conn, peer, stream)
	}
}

func (a *agent) carry(conn net.Conn, peer netip.AddrPort, stream chan string) {
	if conn != nil {
		go func() {
			for text := range stream {
				_, _ = io.WriteString(conn, text)
			}
		}()
		_ = a.read(bufio.NewReader(conn), peer)
		conn.Close()
	}
	world.Lock()
	defer world.Unlock()
	a.binding.note("reset", peer)
	if close(stream); a.streams[peer] == stream {
		delete(a.streams, peer)
	}
}

// streamTo is the connection to a peer, or else one to its SIP port.
func (a *agent) streamTo(peer netip.AddrPort) chan string {
	if a.streams[peer] == nil {
		peer = netip.AddrPortFrom(peer.Addr(), 5060)
	}
	if a.streams[peer] == nil {
		stream := make(chan string, 4096)
		a.streams[peer] = stream
		go func() {
			conn, _ := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: a.ip.AsSlice()}, Timeout: timeout}).Dial("tcp4", peer.String())
			a.carry(conn, peer, stream)
		}()
	}
	return a.streams[peer]
}

// challenged asks for a password where this carrier wants one. It checks none.
func (a *agent) challenged(l *leg, m *message) bool {
	if !a.strict || !slices.Contains([]string{"INVITE", "BYE", "REGISTER"}, m.method()) || m.get("Proxy-Authorization") != "" {
		return false
	}
	a.respond(l, m, 407, "", header{"Proxy-Authenticate", fmt.Sprintf(`Digest realm="%s", nonce="%s", qop="auth"`, a.domain, token())})
	return true
}

// registrar grants 30 s.
func (a *agent) registrar(m *message) {
	var granted []header
	for _, h := range m.headers {
		for contact := range strings.SplitSeq(h.value, ",") {
			if h.name != "Contact" {
				break
			}
			removed := after(contact, "expires=") == "0" || m.get("Expires") == "0"
			a.binding.note("contact", []any{uriOf(contact), !removed, m.get("Call-ID"), m.seq()})
			if !removed {
				granted = append(granted, header{"Contact", "<" + uriOf(contact) + ">;expires=30"})
			}
		}
	}
	a.respond(a.binding, m, 200, "", granted...)
}

// surge has one carrier call a number that is forwarded back to it, without audio, in bursts of 8 s.
func surge(a *agent, at []netip.AddrPort) {
	for id, stop := 1_000_000, time.Now().Add(between(*seconds, *seconds)); time.Now().Before(stop); sleep(between(4, 12)) {
		a.binding.note("surge", true)
		for began, n := time.Now(), 0; time.Since(began) < 8*time.Second; sleep(2 * time.Millisecond) {
			for ; float64(n) < time.Since(began).Seconds()**surgeRate; n, id = n+1, id+1 {
				c, server := &call{id: id}, at[n%len(at)]
				spawn(func() {
					a.server = server
					caller, callee := c.dial(a, "caller", c.outsider(), "+19960000001")
					if caller != nil {
						sleep(between(0, 1))
						[]*leg{caller, callee}[c.id%2].hangUp("user")
					}
				})
			}
		}
		a.binding.note("surge", false)
	}
	sleep(between(*linger, *linger))
}
