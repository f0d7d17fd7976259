package admin

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
	"stayline/internal/events/feed"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
)

func TestASearchFindsACallIDThatLooksLikeACallsID(t *testing.T) {
	const own, called = "0123456789abcdef01234567", "76543210fedcba9876543210"
	h := newHarness(t)
	h.records = []records.Record{{ID: own, EndedAt: time.Now(), Legs: []records.Leg{{SIPCallID: called}}}, {ID: "other", EndedAt: time.Now()}}
	h.expect(h.client, "other", []exchange{{"GET /v1/records?q=" + own, "", 200, called}, {"GET /v1/records?q=" + called, "", 200, own}})
}

func TestAnExportIsRefusedWhereItCouldNotShowThatItWasCut(t *testing.T) {
	h := newHarness(t)
	token := must(h.client.Issue(t.Context(), api.Grant{Name: "billing"})).Token
	for version, want := range map[string]int{"1.0": http.StatusHTTPVersionNotSupported, "1.1": http.StatusOK} {
		conn := must(tls.Dial("tcp", h.nodes[0].admin(), &tls.Config{InsecureSkipVerify: true}))
		must(fmt.Fprintf(conn, "GET /v1/records.csv HTTP/%s\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", version, token))
		status := must(bufio.NewReader(conn).ReadString('\n'))
		if _ = conn.Close(); strings.Fields(status)[1] != strconv.Itoa(want) {
			t.Errorf("HTTP/%s gets %s", version, status)
		}
	}
}

func TestOnlyAStreamOfEventsIsEndedByTheKernel(t *testing.T) {
	limits := make(chan int, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/events" {
			sendEvents(r.Context(), w, new(feed.Follower), func() bool { return true })
		}
		must(0, rawconn.Control(must(r.Context().Value(http.LocalAddrContextKey).(socketAddr).SyscallConn()), func(fd int) error {
			limits <- must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
			return nil
		}))
	}))
	server.Listener = socketListener{server.Listener}
	server.Start()
	defer server.Close()
	for i, path := range []string{"/download", "/events"} {
		(&harness{T: t}).statusFrom(server.Client().Transport, must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil)))
		if limit := <-limits; limit != i*30_000 {
			t.Errorf("%s is given up after %d ms", path, limit)
		}
	}
}

func TestAnOpenPageMayStillSendEmptyFilters(t *testing.T) {
	h := newHarness(t)
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+h.nodes[0].admin()+"/v1/phones?tenant=&q=", nil))
	request.Header = http.Header{"Authorization": {"Bearer " + string(h.token)}, "Sec-Fetch-Site": {"same-origin"}}
	if status := h.statusFrom(&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}, request); status != http.StatusOK {
		t.Errorf("it gets %d", status)
	}
}
