package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
)

const (
	// A frozen node keeps its connections open. Only an unanswered ping gives it away.
	pingAfter    = time.Second
	pingTimeout  = 2 * time.Second
	dialTimeout  = 3 * time.Second
	probeStagger = 50 * time.Millisecond
	// throttlePause follows a 429, which says only that the token's other requests are using up its share.
	throttlePause = 250 * time.Millisecond
	// attempts is how many nodes a request is tried on.
	attempts = 3
)

// Client talks to whichever of a cluster's nodes is well.
type Client struct {
	addresses []string
	token     Token
	transport *http.Transport
	favourite atomic.Int32 // The index of the address that answered last.
}

// NewClient takes the nodes' admin addresses, as host:port.
func NewClient(addresses []string, token Token) (*Client, error) {
	config, err := token.tls()
	if err != nil {
		return nil, err
	}
	return &Client{addresses: addresses, token: token, transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     time.Minute,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	}}, nil
}

// At returns a client for one node, which shares c's connections.
func (c *Client) At(address string) *Client {
	return &Client{addresses: []string{address}, token: c.token, transport: c.transport}
}

// As returns a client with another token of the same cluster, which shares c's connections.
func (c *Client) As(token Token) *Client {
	return &Client{addresses: c.addresses, token: token, transport: c.transport}
}

// Addresses returns those of the client's nodes.
func (c *Client) Addresses() []string { return c.addresses }

// widened returns a client that also knows the nodes that c's own can name, for an operation that must outlast those.
func (c *Client) widened(ctx context.Context) (*Client, error) {
	status, err := c.Status(ctx)
	addresses := slices.Clone(c.addresses)
	for _, node := range status.Nodes {
		if node.Admin != "" && !slices.Contains(addresses, node.Admin) {
			addresses = append(addresses, node.Admin)
		}
	}
	return &Client{addresses: addresses, token: c.token, transport: c.transport}, err
}

// Close drops the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// choose returns the first node to say that it reaches the store, or else any that answers.
func (c *Client) choose(ctx context.Context, failed []string) (string, error) {
	if len(c.addresses) == 1 {
		return c.addresses[0], nil
	}
	type answer struct {
		index, status int
		err           error
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	answers, first := make(chan answer, len(c.addresses)), int(c.favourite.Load())
	for turn := range c.addresses {
		index := (first + turn) % len(c.addresses)
		wait := time.Duration(min(turn, 4)) * probeStagger
		if slices.Contains(failed, c.addresses[index]) {
			wait = 10 * probeStagger
		}
		probes.Go(func() {
			if !clock.Pause(ctx, wait) {
				answers <- answer{index, 0, ctx.Err()}
				return
			}
			status, err := c.probe(ctx, c.addresses[index], "/healthz?store=true")
			answers <- answer{index, status, err}
		})
	}
	var fallback string
	var errs []error
	for range c.addresses {
		switch a := <-answers; {
		case a.status == http.StatusOK:
			c.favourite.Store(int32(a.index))
			return c.addresses[a.index], nil
		case a.err == nil:
			fallback = cmp.Or(fallback, c.addresses[a.index])
		default:
			errs = append(errs, fmt.Errorf("%s: %w", c.addresses[a.index], a.err))
		}
	}
	if fallback == "" {
		return "", fmt.Errorf("no node answers:\n%w", errors.Join(errs[:min(len(errs), 5)]...))
	}
	return fallback, nil
}

func (c *Client) probe(ctx context.Context, address, path string) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return 0, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

// RoundTrip sends a request, with the token, to a node that is well, and makes the client an http.RoundTripper.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	address, err := c.choose(request.Context(), nil)
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host = "https", address
	c.introduce(request)
	return c.transport.RoundTrip(request)
}

// Request is one call of the API.
type Request struct {
	Method string // GET, if empty.
	Path   string
	Query  url.Values // An empty value is left out.
	Body   any
	// Key goes with each copy of the request, so that a node can tell that another has carried it out.
	Key string
}

// Do decodes the answer into out, unless that is nil. A refusal is an *Error.
func (c *Client) Do(ctx context.Context, request Request, out any) error {
	return c.Stream(ctx, request, func(body io.Reader) error {
		if out == nil {
			return nil
		}
		return json.NewDecoder(body).Decode(out)
	})
}

// Stream passes the answer's body to read. When a node fails, it starts again on another: every operation
// of the API can be repeated.
func (c *Client) Stream(ctx context.Context, request Request, read func(io.Reader) error) error {
	var body []byte
	var err error
	if request.Body != nil {
		if body, err = json.Marshal(request.Body); err != nil {
			return err
		}
	}
	var failed []string
	for {
		address, err := c.choose(ctx, failed)
		if err != nil {
			return err
		}
		err = c.send(ctx, address, request, body, read)
		refusal, refused := errors.AsType[*Error](err)
		if refused && refusal.Status == http.StatusTooManyRequests && clock.Pause(ctx, throttlePause) {
			continue
		}
		failed = append(failed, address)
		if err == nil || ctx.Err() != nil || refused && refusal.Status != http.StatusBadGateway || len(failed) >= min(attempts, len(c.addresses)) {
			return err
		}
	}
}

func (c *Client) send(ctx context.Context, address string, request Request, body []byte, read func(io.Reader) error) error {
	query := maps.Clone(request.Query)
	maps.DeleteFunc(query, func(_ string, values []string) bool { return slices.Equal(values, []string{""}) })
	target := "https://" + address + request.Path + "?" + query.Encode()
	outgoing, err := http.NewRequestWithContext(ctx, request.Method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	c.introduce(outgoing)
	outgoing.Header.Set("Content-Type", "application/json")
	if request.Key != "" {
		outgoing.Header.Set("Idempotency-Key", request.Key)
	}
	response, err := c.transport.RoundTrip(outgoing)
	if err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		return read(response.Body)
	}
	refusal := &Error{Status: response.StatusCode}
	if json.NewDecoder(response.Body).Decode(refusal) != nil {
		refusal.Detail = fmt.Sprintf("%s answers %s with %s", address, request.Path, response.Status)
	}
	return refusal
}
