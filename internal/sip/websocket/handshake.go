package websocket

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/gobwas/ws"
)

// Subprotocol is the one that a client must offer (RFC 7118 §4.1).
const Subprotocol = "sip"

// maxRequest leaves room for the cookies that a browser has for the host.
const maxRequest = 64 << 10

var errNoSIP = errors.New("offer the subprotocol " + Subprotocol)

// visitorText is for somebody who has opened the port as a page, as a rule in order to accept its certificate.
const visitorText = "This port takes SIP over WebSocket. Your browser has accepted its certificate, so a web phone can now connect."

// Accept answers a client's opening request. Any path and origin will do, since
// a phone logs in by SIP and never by a cookie.
func Accept(conn io.ReadWriter) (*State, error) {
	limited := &io.LimitedReader{R: conn, N: maxRequest}
	reader := bufio.NewReader(limited)
	request, err := readRequest(reader)
	if err != nil {
		if limited.N == 0 {
			refuse(conn, http.StatusRequestHeaderFieldsTooLarge, "the request is too large")
		}
		return nil, err
	}
	var response bytes.Buffer
	agreed, err := ws.Upgrader{Protocol: func(offer []byte) bool { return string(offer) == Subprotocol }}.Upgrade(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(request), &response})
	switch {
	case errors.Is(err, ws.ErrHandshakeBadUpgrade), errors.Is(err, ws.ErrHandshakeBadConnection):
		refuse(conn, http.StatusUpgradeRequired, visitorText)
	case err != nil && response.Len() == 0:
		refuse(conn, http.StatusBadRequest, "this port takes SIP over WebSocket")
	case err != nil:
		_, _ = response.WriteTo(conn)
	case agreed.Protocol == "":
		err = errNoSIP
		refuse(conn, http.StatusBadRequest, err.Error())
	default:
		_, err = response.WriteTo(conn)
	}
	if err != nil {
		return nil, err
	}
	early, _ := reader.Peek(reader.Buffered())
	return &State{Partial: bytes.Clone(early)}, nil
}

// readRequest reads up to an empty line, or only a first line that is not HTTP's. The library would lose what follows.
func readRequest(reader *bufio.Reader) ([]byte, error) {
	request, err := reader.ReadBytes('\n')
	for more := bytes.Contains(request, []byte(" HTTP/")); more && err == nil; {
		var line []byte
		line, err = reader.ReadBytes('\n')
		request, more = append(request, line...), len(bytes.TrimRight(line, "\r\n")) > 0
	}
	return request, err
}

func refuse(conn io.Writer, status int, text string) {
	text += "\n"
	response := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{"Content-Type": {"text/plain; charset=utf-8"}},
		ContentLength: int64(len(text)), Body: io.NopCloser(strings.NewReader(text)),
	}
	whole := bufio.NewWriter(conn)
	_, _ = response.Write(whole), whole.Flush() // The connection ends either way.
}
