package address

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

// ec2 follows the API's reference: an address of another interface moves only with AllowReassignment, and after the answer.
type ec2 struct {
	mac            string
	denies         atomic.Bool
	lookups, moves atomic.Int32
	moved          atomic.Bool
	// freed6 and moved6 are the two steps for an IPv6 address.
	freed6, moved6 atomic.Bool
}

func (e *ec2) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const eni = "eni-0a1b2c3d"
	refuse := func(code string) {
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprintf(w, "<Response><Errors><Error><Code>%s</Code><Message>refused</Message></Error></Errors></Response>", code)
	}
	describe := func(id string) {
		fmt.Fprintf(w, "<DescribeNetworkInterfacesResponse><networkInterfaceSet><item><networkInterfaceId>%s</networkInterfaceId></item></networkInterfaceSet></DescribeNetworkInterfacesResponse>", id)
	}
	for6 := func(id string) bool {
		return r.FormValue("NetworkInterfaceId") == id && r.FormValue("Ipv6Addresses.1") == service6.String()
	}
	switch action := r.FormValue("Action"); {
	case action == "DescribeNetworkInterfaces" && r.FormValue("Filter.1.Name") == "mac-address" && r.FormValue("Filter.1.Value.1") == e.mac:
		e.lookups.Add(1)
		describe(eni)
	case action == "DescribeNetworkInterfaces" && r.FormValue("Filter.1.Name") == "ipv6-addresses.ipv6-address" && r.FormValue("Filter.1.Value.1") == service6.String():
		describe("eni-dead")
	case action == "UnassignIpv6Addresses" && for6("eni-dead"):
		e.freed6.Store(true)
		fmt.Fprint(w, "<UnassignIpv6AddressesResponse/>")
	case action == "AssignIpv6Addresses" && for6(eni) && e.freed6.Load():
		e.moved6.Store(true)
		fmt.Fprint(w, "<AssignIpv6AddressesResponse/>")
	case e.denies.Load():
		refuse("UnauthorizedOperation")
	case action != "AssignPrivateIpAddresses" || r.FormValue("NetworkInterfaceId") != eni ||
		r.FormValue("PrivateIpAddress.1") != service.String() || r.FormValue("AllowReassignment") != "true":
		refuse("InvalidParameterValue")
	default:
		e.moves.Add(1)
		time.AfterFunc(time.Second, func() { e.moved.Store(true) })
		fmt.Fprintf(w, "<AssignPrivateIpAddressesResponse><networkInterfaceId>%s</networkInterfaceId></AssignPrivateIpAddressesResponse>", eni)
	}
}

// The real client runs in a namespace that reaches nothing but the mock, with made-up credentials and none of the user's.
func TestTheExampleHookMovesAnAddressInAMockOfAWS(t *testing.T) {
	if _, err := exec.LookPath("aws"); err != nil {
		nettest.Lacks(t, "%v", err)
	}
	if !nettest.Isolate(t) {
		return
	}
	c := newCloud(t, 0)
	api := &ec2{mac: c.near.Attrs().HardwareAddr.String()}
	api.denies.Store(true)
	server := httptest.NewServer(api)
	defer server.Close()
	mover, err := New(Config{Link: c.link, Gate: openGate(), Log: slog.Default(), Addresses: config.Addresses{Mode: config.ModeHook, Interface: "near", Hook: []string{
		"env", "-i", "PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "TMPDIR=" + t.TempDir(), "AWS_ENDPOINT_URL=" + server.URL, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_DEFAULT_REGION=us-east-1", "../../../packaging/hook-aws", "near",
	}}})
	nettest.Must(t, err)
	defer mover.Close()
	nettest.Must(t, mover.Hold(service, 2))
	eventually(t, "the refusal named", func() bool { return strings.Contains(fmt.Sprint(mover.Fault(service)), "UnauthorizedOperation") })
	api.denies.Store(false)
	eventually(t, "drawn", func() bool {
		if api.moved.Load() {
			c.deliver(service)
		}
		return mover.Drawn(service)
	})
	if !api.moved.Load() || api.moves.Load() != 1 || api.lookups.Load() != 1 {
		t.Errorf("moved: %t, after %d requests and %d look-ups", api.moved.Load(), api.moves.Load(), api.lookups.Load())
	}
	nettest.Must(t, mover.Hold(service6, 2))
	router := c.listenOverIPv6()
	eventually(t, "drawn over IPv6", func() bool {
		to := neighbour6
		if api.moved6.Load() {
			to = service6
		}
		c.sendOverIPv6(router, to, make([]byte, 8))
		return mover.Drawn(service6)
	})
	if !api.moved6.Load() {
		t.Error("the IPv6 address counts as drawn before it has come")
	}
}
