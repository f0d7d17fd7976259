package shaken

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"time"
)

const (
	fetchTime = 3 * time.Second
	maxChain  = 32 << 10 // Bytes.
)

var errInternal = errors.New("not a public web server")

var (
	webPorts   = []uint16{80, 443, 8080, 8443}
	publicIPv6 = netip.MustParsePrefix("2000::/3")
	// special are the networks that lead inside although netip calls them neither private nor local.
	special = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"),
		netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("240.0.0.0/4"),
		netip.MustParsePrefix("168.63.129.16/32"),                              // Azure's host services.
		netip.MustParsePrefix("2001::/32"), netip.MustParsePrefix("2002::/16"), // Tunnels to any IPv4 address.
	}
)

// guard lists the internal networks from which certificates may be fetched all the same.
type guard []netip.Prefix

// control sees each address just before it is dialled, so that no answer from DNS can get round it.
func (allowed guard) control(_, address string, _ syscall.RawConn) error {
	to, _ := netip.ParseAddrPort(address)
	ip := to.Addr().Unmap().WithZone("")
	holds := func(network netip.Prefix) bool { return network.Contains(ip) }
	public := ip.IsGlobalUnicast() && !ip.IsPrivate() && (ip.Is4() || holds(publicIPv6)) && !slices.ContainsFunc(special, holds)
	if public && slices.Contains(webPorts, to.Port()) || slices.ContainsFunc(allowed, holds) {
		return nil
	}
	return errInternal
}

// fetcher gets URLs that any caller may have chosen. It uses no proxy, which would dial past the guard.
type fetcher struct{ client http.Client }

func newFetcher(allowed guard) *fetcher {
	dialer := net.Dialer{Control: allowed.control, Timeout: fetchTime}
	return &fetcher{http.Client{
		Transport:     &http.Transport{DialContext: dialer.DialContext, TLSHandshakeTimeout: fetchTime, DisableKeepAlives: true, MaxResponseHeaderBytes: maxChain},
		Timeout:       fetchTime,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (f *fetcher) fetch(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := f.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxChain))
}
