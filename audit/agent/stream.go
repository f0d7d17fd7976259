package agent

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"stayline/audit/history"
)

const (
	tlsPort   = 5061
	firstPort = 20000
	// A halting party holds back the end of each write for haltFor, and pings every pingEvery.
	haltFor   = 30 * time.Millisecond
	pingEvery = 100 * time.Millisecond
)

// stream is one connection, by TCP, TLS or WebSocket.
type stream struct{ net.Conn }

// stayConnected keeps a connection to the party's server. Like linphone, it connects again 0.1 s after a reset, and then registers.
func (a *Agent) stayConnected() {
	for {
		server := a.currentServer()
		seen := history.Connection{Party: a.Name, Address: server.Addr().String(), Halting: a.Halting}
		err := a.converse(server, &seen)
		if a.ctx.Err() != nil {
			return
		}
		if seen.To, seen.Error, seen.Garbled = history.Now(), err.Error(), !isNetworks(err); seen.From != 0 || seen.Garbled {
			a.Log.Add(history.History{Connections: []history.Connection{seen}})
		}
		if !Sleep(a.ctx, 100*time.Millisecond) {
			return
		}
	}
}

// isNetworks reports whether a connection failed below TLS.
func isNetworks(err error) bool {
	_, errno := errors.AsType[syscall.Errno](err)
	late, _ := errors.AsType[net.Error](err)
	return errno || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || late != nil && late.Timeout()
}

// converse makes one connection, and delivers its messages until it fails.
func (a *Agent) converse(server netip.AddrPort, seen *history.Connection) error {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	if a.Browser {
		server = netip.AddrPortFrom(server.Addr(), wssPort)
	} else if a.TLS != nil {
		server = netip.AddrPortFrom(server.Addr(), tlsPort)
	}
	socket, err := a.connect(ctx, server)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	conn := socket
	if a.Halting {
		conn = &halting{Conn: conn}
	}
	if a.TLS != nil {
		secure := tls.Client(conn, a.TLS)
		patience, stop := context.WithTimeout(ctx, t2)
		defer stop()
		if err := secure.HandshakeContext(patience); err != nil {
			return err
		}
		conn, seen.Suite = secure, tls.CipherSuiteName(secure.ConnectionState().CipherSuite)
	}
	if a.Browser {
		if conn, err = upgrade(conn, server); err != nil {
			return err
		}
	}
	seen.From = history.Now()
	if a.stream.Swap(&stream{conn}) != nil && len(a.reconnected) == 0 {
		a.reconnected <- struct{}{}
	}
	if a.Halting {
		go ping(ctx, conn)
	}
	for reader := bufio.NewReader(conn); ; {
		text, err := readMessage(reader)
		if err != nil {
			return err
		}
		a.deliver(text, server)
	}
}

// connect takes the lowest free port, as some NATs do. So after a crash a phone often has the port that another had.
func (a *Agent) connect(ctx context.Context, server netip.AddrPort) (net.Conn, error) {
	for port := firstPort; ; port++ {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: a.Local.AsSlice(), Port: port}, Timeout: t2, KeepAlive: -1}
		if conn, err := dialer.DialContext(ctx, "tcp", server.String()); !errors.Is(err, syscall.EADDRINUSE) {
			return conn, err
		}
	}
}

// ping sends keep-alives (RFC 5626 §4.4.1), which keep records flowing both ways.
func ping(ctx context.Context, conn net.Conn) {
	for Sleep(ctx, pingEvery) {
		_, _ = conn.Write([]byte("\r\n\r\n")) // the reader notices a failure
	}
}

// halting sends the end of each write late, so that an address often moves in the middle of a record or a message.
type halting struct {
	net.Conn
	mu   sync.Mutex
	rest []byte
}

func (h *halting) Write(data []byte) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	cut := rand.N(len(data))
	_, err := h.Conn.Write(append(h.rest, data[:cut]...))
	h.rest = append([]byte(nil), data[cut:]...)
	time.AfterFunc(haltFor, h.flush)
	return len(data), err
}

func (h *halting) flush() {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, _ = h.Conn.Write(h.rest) // the reader notices a failure
	h.rest = nil
}

// readMessage frames one message by its Content-Length (RFC 3261 §18.3).
func readMessage(reader *bufio.Reader) (string, error) {
	head, length := "", 0
	for !strings.HasSuffix(head, "\r\n\r\n") {
		line, err := reader.ReadString('\n')
		if err != nil {
			return "", err
		}
		if value, found := strings.CutPrefix(line, "Content-Length:"); found {
			length, _ = strconv.Atoi(strings.TrimSpace(value))
		}
		head = strings.TrimLeft(head+line, "\r\n")
	}
	body, err := io.ReadAll(io.LimitReader(reader, int64(length)))
	if len(body) < length && err == nil {
		err = io.ErrUnexpectedEOF
	}
	return head + string(body), err
}
