package admin

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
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

func TestTheKernelGivesUpAClientThatTakesNothing(t *testing.T) {
	listener := must(listen(t.Context(), netip.MustParseAddrPort("127.0.0.1:0")))
	defer listener.Close()
	defer must(net.Dial("tcp", listener.Addr().String())).Close()
	conn := must(listener.Accept())
	defer conn.Close()
	var limit int
	err := rawconn.Control(must(conn.(*net.TCPConn).SyscallConn()), func(fd int) (err error) {
		limit, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		return err
	})
	if err != nil || limit != 60_000 {
		t.Errorf("it waits %d ms: %v", limit, err)
	}
}
