package link

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
	"stayline/internal/media/engine"
)

const (
	// transitRate is the bytes a second that all servers together send by way of a member. The leases of both sites
	// depend on its line, which must never fill.
	transitRate  = 50_000_000 / 8
	transitBurst = 4 * maxTrain * bundleSize
	// A member that has not run for longestTransit drops what it reads in the next flushTime.
	longestTransit, flushTime = 100 * time.Millisecond, 20 * time.Millisecond
)

// Transit is a way to a server through members. Each gets a copy of a bundle, and the receiver takes the first.
type Transit struct{ ports []netip.AddrPort }

// Through returns the way through some members, for one of so many servers.
func (s *Sender) Through(members []ident.Endpoint, servers int) *Transit {
	s.link.transit.SetLimit(transitRate / rate.Limit(servers))
	way := new(Transit)
	for _, member := range members {
		way.ports = append(way.ports, member.For(ident.MediaLink))
	}
	return way
}

// PassOn is a member's part. It sends each bundle of a live server on to its receiver, unchanged, until ctx ends.
func PassOn(ctx context.Context, at ident.Endpoint, secret keys.Secret, view func() *cluster.View) error {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(at.For(ident.MediaLink)))
	if err != nil {
		return err
	}
	defer conn.Close()
	var (
		buffer           [engine.MaxPayload]byte
		ranAt, flushedAt = time.Now(), time.Time{}
		senders          = senders{secret: secret, ciphers: map[ident.Incarnation]cipher.AEAD{}}
	)
	for ctx.Err() == nil {
		_ = conn.SetReadDeadline(time.Now().Add(longestTransit / 2))
		n, err := conn.Read(buffer[:])
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if time.Since(ranAt) > longestTransit {
			flushedAt = time.Now().Add(flushTime)
		}
		ranAt = time.Now()
		if to, sound := senders.receiverOf(buffer[:n], view()); sound && ranAt.After(flushedAt) {
			_, _ = conn.WriteToUDPAddrPort(buffer[:n], to) // Most members cannot reach it.
		}
	}
	return nil
}

// senders checks bundles that are meant for others.
type senders struct {
	secret  keys.Secret
	ciphers map[ident.Incarnation]cipher.AEAD
	plain   [engine.MaxPayload]byte
}

func (s *senders) receiverOf(b []byte, view *cluster.View) (_ netip.AddrPort, sound bool) {
	if len(b) < headerSize+tagSize {
		return netip.AddrPort{}, false
	}
	from, to := ident.Incarnation(binary.BigEndian.Uint64(b[1:])), ident.Incarnation(binary.BigEndian.Uint64(b[9:]))
	if !view.Live(from) || !view.Live(to) {
		return netip.AddrPort{}, false
	}
	if s.ciphers[from] == nil {
		maps.DeleteFunc(s.ciphers, func(other ident.Incarnation, _ cipher.AEAD) bool { return view.Fenced(other) })
		s.ciphers[from] = cipherOf(s.secret, from)
	}
	_, err := s.ciphers[from].Open(s.plain[:0], b[nonceAt:headerSize], b[headerSize:], b[:nonceAt])
	return view.Servers[to].Endpoint.For(ident.MediaLink), err == nil
}
