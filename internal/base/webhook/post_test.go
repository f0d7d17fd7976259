package webhook

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestNoTryUsesAnEarlierConnection(t *testing.T) {
	var connections atomic.Int32
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	receiver.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		connections.Add(1)
		return ctx
	}
	receiver.EnableHTTP2 = true
	receiver.StartTLS()
	defer receiver.Close()
	trusting := client.Transport.(*http.Transport).Clone()
	trusting.TLSClientConfig = receiver.Client().Transport.(*http.Transport).TLSClientConfig
	defer func(before http.RoundTripper) { client.Transport = before }(client.Transport)
	client.Transport = trusting
	for i := range int32(2) {
		if err := (Receiver{URL: receiver.URL}).Post(t.Context(), "c", nil); err != nil || connections.Load() != i+1 {
			t.Fatalf("try %d is on connection %d: %v", i+1, connections.Load(), err)
		}
	}
}
