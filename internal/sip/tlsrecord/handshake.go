// Package tlsrecord makes TLS connections that another process can go on with. Package crypto/tls does the
// handshake, but cannot give up or take a connection's keys and counters, so the records after it are
// protected here (RFC 8446 §5, RFC 5246 §6.2.3).
package tlsrecord

import (
	"bytes"
	"crypto/hmac"
	"crypto/tls"
	"fmt"
	"hash"
	"maps"
	"net"
	"slices"
)

// The server's random follows the header of its first message, and the version.
const randomAt, randomSize = 4 + 2, 32

// Server does a server's handshake.
func Server(conn net.Conn, config *tls.Config) (*Conn, error) {
	return handshake(conn, config, false)
}

// Client is Server for the other side.
func Client(conn net.Conn, config *tls.Config) (*Conn, error) {
	return handshake(conn, config, true)
}

func handshake(conn net.Conn, config *tls.Config, client bool) (*Conn, error) {
	tap := &tap{Conn: conn, client: client}
	secrets := keyLog{}
	config = config.Clone()
	// A ticket would use up a record's number unseen, and a resumed session's secret is not logged.
	config.KeyLogWriter, config.SessionTicketsDisabled = secrets, true
	if config.CipherSuites == nil {
		config.CipherSuites = slices.Collect(maps.Keys(suites))
	}
	begin := tls.Server
	if client {
		begin = tls.Client
	}
	secure := begin(tap, config)
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	agreed := secure.ConnectionState()
	state := State{Version: agreed.Version, Suite: agreed.CipherSuite, Partial: tap.buffer}
	suite, known := suites[state.Suite]
	if !known || len(tap.hello) < randomAt+randomSize {
		return nil, fmt.Errorf("tls: cannot take the keys of %s from this handshake", tls.CipherSuiteName(state.Suite))
	}
	if state.Version == tls.VersionTLS13 {
		state.In, state.Out = Keys{Secret: secrets["CLIENT_TRAFFIC_SECRET_0"].secret}, Keys{Secret: secrets["SERVER_TRAFFIC_SECRET_0"].secret}
	} else {
		master := secrets["CLIENT_RANDOM"]
		state.In, state.Out = suite.expandMaster(master.secret, master.clientRandom, tap.hello[randomAt:][:randomSize])
	}
	if client {
		state.In, state.Out = state.Out, state.In
	}
	return Resume(conn, state)
}

// tap gives crypto/tls one record at a time, so that it reads nothing past the handshake.
type tap struct {
	net.Conn
	client bool
	buffer []byte
	record []byte // What is left of the present one.
	hello  []byte // The start of the server's handshake, whatever records it came in.
}

func (t *tap) Read(p []byte) (n int, err error) {
	if len(t.record) == 0 {
		if t.record, err = nextRecord(t.Conn, &t.buffer); err != nil {
			return 0, err
		}
		if t.client {
			t.noteServer(t.record)
		}
	}
	n = copy(p, t.record)
	t.record = t.record[n:]
	return n, nil
}

func (t *tap) Write(p []byte) (int, error) {
	if !t.client {
		t.noteServer(p)
	}
	return t.Conn.Write(p)
}

func (t *tap) noteServer(record []byte) {
	if record[0] == typeHandshake && len(t.hello) < randomAt+randomSize {
		t.hello = append(t.hello, record[headerSize:]...)
	}
}

// keyLog takes the lines of RFC 9850, by label.
type keyLog map[string]logged

type logged struct{ clientRandom, secret []byte }

func (k keyLog) Write(line []byte) (int, error) {
	var label string
	var entry logged
	_, err := fmt.Sscanf(string(line), "%s %x %x", &label, &entry.clientRandom, &entry.secret)
	k[label] = entry
	return len(line), err
}

// expandMaster returns the keys of TLS 1.2 (RFC 5246 §6.3). Each side's Finished was its record 0.
func (s suite) expandMaster(master, clientRandom, serverRandom []byte) (client, server Keys) {
	block := bytes.NewBuffer(prf(s.hash, master, slices.Concat([]byte("key expansion"), serverRandom, clientRandom), 2*(macSize+s.keySize+s.saltSize)))
	if s.aead == nil {
		client.MAC, server.MAC = block.Next(macSize), block.Next(macSize)
	}
	client.Key, server.Key = block.Next(s.keySize), block.Next(s.keySize)
	client.IV, server.IV = block.Next(s.saltSize), block.Next(s.saltSize)
	client.Sequence, server.Sequence = 1, 1
	return client, server
}

// prf is P_hash of RFC 5246 §5.
func prf(hash func() hash.Hash, secret, seed []byte, size int) []byte {
	mac := hmac.New(hash, secret)
	sum := func(data []byte) []byte {
		mac.Reset()
		mac.Write(data)
		return mac.Sum(nil)
	}
	var out []byte
	for a := sum(seed); len(out) < size; a = sum(a) {
		out = append(out, sum(slices.Concat(a, seed))...)
	}
	return out[:size]
}
