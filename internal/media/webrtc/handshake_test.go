package webrtc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// shake runs pion's client against our server, which is made anew for each flight, as if by another holder.
func shake(t testing.TB) (server, client Agreement, flights Flights) {
	c := NewClient()
	client, err := c.Run(context.Background(), theirs, func(datagram []byte) {
		hello := flights.Take(datagram)
		s, err := NewServer(ours, flights.Hello())
		if err == nil && hello {
			c.Take(s.Greeting)
		} else if err == nil && flights.Complete() {
			server, _ = s.Finish(&flights)
			c.Take(server.LastFlight)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return server, client, flights
}

func TestEachFlightMayGoToAnotherServer(t *testing.T) {
	server, client, _ := shake(t)
	if server.Suite != "AEAD_AES_128_GCM" || client.LocalKey != server.RemoteKey || client.RemoteKey != server.LocalKey || server.LocalKey == server.RemoteKey ||
		!theirs.Fingerprint().Names(server.Certificate) || ours.Fingerprint().Names(server.Certificate) || !ours.Fingerprint().Names(client.Certificate) {
		t.Errorf("%+v\n%+v", server, client)
	}
}

func finishes(f *Flights) bool {
	s, err := NewServer(ours, f.Hello())
	if err == nil && f.Complete() {
		_, err = s.Finish(f)
	}
	return err == nil && f.Complete()
}

func TestNoChangedByteIsAccepted(t *testing.T) {
	_, _, flights := shake(t)
	for _, data := range [][]byte{flights.messages[0].data, flights.messages[1].data, flights.messages[2].data, flights.messages[3].data, flights.finished[13:]} {
		for i := range data {
			if data[i] ^= 1; finishes(&flights) {
				t.Errorf("byte %d of %x may be changed", i, data)
			}
			data[i] ^= 1
		}
	}
	if !finishes(&flights) {
		t.Error("the flights are refused as they were")
	}
}

// Somebody who has seen a certificate can send it, and a good Finished too.
func TestACertificateCountsOnlyWithItsKeysSignature(t *testing.T) {
	_, _, flights := shake(t)
	s, _ := NewServer(ours, flights.Hello())
	transcript, proof := slices.Concat(s.transcript, flights.messages[1].data, flights.messages[2].data), flights.messages[3].data[handshake.HeaderLength:]
	for owner, good := range map[Secret]bool{theirs: true, "another": false} {
		certificate, _ := (&handshake.MessageCertificate{Certificate: owner.certificate().Certificate}).Marshal()
		if _, err := verify(certificate, proof, transcript); (err == nil) != good {
			t.Errorf("the certificate of %s: %v", owner, err)
		}
	}
}

func helloWith(extensions ...extension.Extension) []byte {
	hello, _ := numbered(0, &handshake.MessageClientHello{
		Version: protocol.Version1_2, Random: handshake.Random{GMTUnixTime: time.Unix(1, 0)}, CipherSuiteIDs: []uint16{cipherSuite},
		CompressionMethods: []*protocol.CompressionMethod{{}}, Extensions: extensions,
	}).Marshal()
	return hello
}

// During an upgrade, one build may finish the handshake that another began.
func TestAHelloGetsTheSameGreetingInEveryBuild(t *testing.T) {
	master, srtp := &extension.UseExtendedMasterSecret{Supported: true}, &extension.UseSRTP{ProtectionProfiles: profiles}
	s, _ := NewServer(ours, helloWith(master, srtp, &extension.RenegotiationInfo{}))
	if got := fmt.Sprintf("%x", sha256.Sum256(s.Greeting)); got != "35eaf2acd8d4763a6fad570072c7b823c94d60f4afba91a446b20c39d3eaee84" {
		t.Error(got)
	}
	for _, lacking := range [][]byte{helloWith(master), helloWith(srtp), nil} {
		if _, err := NewServer(ours, lacking); err == nil {
			t.Errorf("%x is answered", lacking)
		}
	}
}

func fragment(message []byte, from, to int) []byte {
	var h handshake.Header
	_ = h.Unmarshal(message)
	h.FragmentOffset, h.FragmentLength = uint32(from), uint32(to-from)
	header, _ := h.Marshal()
	size := handshake.HeaderLength + to - from
	return slices.Concat([]byte{22, 0xfe, 0xfd, 11: byte(size >> 8), byte(size)}, header, message[handshake.HeaderLength:][from:to])
}

func TestFragmentsMayOverlapAndComeInAnyOrder(t *testing.T) {
	hello := helloWith()
	parts := [][]byte{fragment(hello, 20, len(hello)-handshake.HeaderLength), fragment(hello, 5, 30), fragment(hello, 0, 10)}
	var f Flights
	for _, datagram := range slices.Repeat(parts, len(parts)) {
		if f.Take(datagram); f.Hello() != nil && !bytes.Equal(f.Hello(), hello) {
			t.Fatalf("%x", f.Hello())
		}
	}
	if f.Hello() == nil {
		t.Error("the message is not whole")
	}
}

func TestAFloodEndsAClientAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := NewClient(), time.Now()
		ctx, stop := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		flood.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				c.Take([]byte("\x16\xfe\xfd\x00\x01\x00\x00\x00\x00\x00\x01\x00\x01x"))
			}
		})
		if _, err := c.Run(ctx, ours, func([]byte) {}); err == nil || time.Since(began) > 2*maxDatagrams*time.Millisecond {
			t.Errorf("%v after %v", err, time.Since(began))
		}
		stop()
		flood.Wait()
	})
}

// FuzzFlights requires that nothing panics or grows without bound.
func FuzzFlights(f *testing.F) {
	_, _, flights := shake(f)
	var datagram []byte
	for _, m := range flights.messages {
		datagram = slices.Concat(datagram, fragment(m.data, 0, 9), fragment(m.data, 9, m.size-handshake.HeaderLength))
	}
	f.Add(datagram, flights.finished)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var flights Flights
		flights.Take(first)
		flights.Take(second)
		if finishes(&flights); slices.ContainsFunc(flights.messages[:], func(m message) bool { return len(m.data) > min(m.size, handshake.HeaderLength+maxMessage) }) {
			t.Error("a message is too long")
		}
	})
}

func BenchmarkServer(b *testing.B) {
	_, _, flights := shake(b)
	for b.Loop() {
		finishes(&flights)
	}
}
