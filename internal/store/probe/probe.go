// Package probe carries requests to a member that do not go through Raft: comparisons of disks, copies
// and queries of call records, and sound files. It is HTTP under mutual TLS, with bodies in the codec's format.
package probe

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
)

const (
	maxRequest  = 1 << 20
	maxResponse = 256 << 20
)

// ErrUnknownMethod is the answer of a member that does not serve the method, as one of an older version may not.
var ErrUnknownMethod = errors.New("unknown method")

// Client calls members.
type Client struct{ http http.Client }

// NewClient returns a client that connects through dialer.
func NewClient(dialer *net.Dialer, config *tls.Config) *Client {
	return &Client{http.Client{Transport: &http.Transport{
		DialContext:         dialer.DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: 2 * time.Second,
		IdleConnTimeout:     30 * time.Second,
		MaxIdleConnsPerHost: 4,
	}}}
}

// Wide returns a client with connections of its own, of which it keeps and uses up to n for each member.
func (c *Client) Wide(n int) *Client {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = n, n
	return &Client{http.Client{Transport: transport}}
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Method is one kind of request. Its value is its path.
type Method[Request, Response any] string

// Call asks one member.
func (m Method[Request, Response]) Call(ctx context.Context, c *Client, member ident.Endpoint, request Request) (Response, error) {
	var none Response
	url := "https://" + member.For(ident.MemberProbe).String() + string(m)
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(codec.Encode(request)))
	if err != nil {
		return none, err
	}
	response, err := c.http.Do(post)
	if err != nil {
		return none, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponse))
	if err != nil {
		return none, err
	}
	if response.StatusCode == http.StatusNotFound {
		return none, fmt.Errorf("member at %s: %w %s", member, ErrUnknownMethod, string(m))
	}
	if response.StatusCode != http.StatusOK {
		return none, fmt.Errorf("member at %s: %s", member, bytes.TrimSpace(body))
	}
	return codec.Decode[Response](body)
}

// Serve makes mux answer the method.
func (m Method[Request, Response]) Serve(mux *http.ServeMux, answer func(context.Context, Request) (Response, error)) {
	m.ServeUpTo(mux, maxRequest, answer)
}

// ServeUpTo is Serve for requests of up to so many bytes.
func (m Method[Request, Response]) ServeUpTo(mux *http.ServeMux, most int64, answer func(context.Context, Request) (Response, error)) {
	mux.HandleFunc("POST "+string(m), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, most))
		if err == nil {
			request, err = codec.Decode[Request](body)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		response, err := answer(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write(codec.Encode(response)) // A caller that has gone asks again.
	})
}
