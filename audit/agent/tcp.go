package agent

import (
	"bufio"
	"context"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// stayConnected keeps a connection to the party's server. Like linphone, it connects again 0.1 s after a reset, and then registers.
func (a *Agent) stayConnected() {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: a.Local.AsSlice()}, Timeout: t2, KeepAlive: -1}
	for {
		server := a.currentServer()
		if conn, err := dialer.DialContext(a.ctx, "tcp4", server.String()); err == nil {
			stop := context.AfterFunc(a.ctx, func() { conn.Close() })
			if a.stream.Swap(conn.(*net.TCPConn)) != nil && len(a.reconnected) == 0 {
				a.reconnected <- struct{}{}
			}
			reader := bufio.NewReader(conn)
			for text, err := readMessage(reader); err == nil; text, err = readMessage(reader) {
				a.deliver(text, server)
			}
			stop()
			conn.Close()
		}
		if !Sleep(a.ctx, 100*time.Millisecond) {
			return
		}
	}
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
