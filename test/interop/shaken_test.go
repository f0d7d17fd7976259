package interop

import (
	"encoding/base64"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/shaken/shakentest"
)

const webAddress = "127.0.0.1:8088"

// serveWeb answers at webAddress in each server's namespace.
func (s *site) serveWeb(handler http.HandlerFunc) {
	server := http.Server{Handler: handler, ReadHeaderTimeout: patience}
	s.t.Cleanup(func() { _ = server.Close() })
	for host := range network.Host(servers) {
		nettest.Must(s.t, s.net.Within(host, func() error {
			listener, err := net.Listen("tcp", webAddress)
			if err == nil {
				go func() { _ = server.Serve(listener) }()
			}
			return err
		}))
	}
}

func secsipidx(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.Command("secsipidx", args...).CombinedOutput()
	if err != nil {
		t.Fatalf("secsipidx %q: %v: %s", args, err, output)
	}
	return strings.TrimSpace(string(output))
}

// newSignedSite has a phone, and a carrier whose trunk signs and verifies.
func newSignedSite(t *testing.T) (*site, shakentest.Provider, *phone, carrier) {
	provider := shakentest.New(t, "http://"+webAddress+"/chain.pem")
	provider.FetchFrom = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	s := newSiteOn(t, config.ModeARP, network.Config{}, func(node *config.Node) { node.Shaken = provider.Shaken })
	s.serveWeb(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(provider.Chain) })
	p := s.newPhone(baresip, setup{})
	c := s.newCarrier(1, p.Extension)
	s.apply(directory.File{Trunks: []directory.Trunk{{Name: "sipp", Host: sip.HostOf(c.IP), Address: c.addressOf(1).String(), Sign: true, Verify: true}}})
	return s, provider, p, c
}

func TestSecsipidxAcceptsOurSignature(t *testing.T) {
	if !isolated(t, "baresip", "sipp", "secsipidx") {
		return
	}
	s, provider, p, c := newSignedSite(t)
	c.sipp()
	p.call(c)
	messages, err := os.ReadFile(c.path("messages"))
	nettest.Must(t, err)
	found := regexp.MustCompile(`\nIdentity: ([\w-]+\.([\w-]+)\S+)`).FindStringSubmatch(string(messages))
	if found == nil {
		t.Fatalf("no signature in\n%s", messages)
	}
	chain := filepath.Join(s.dir, "chain.pem")
	nettest.Must(t, os.WriteFile(chain, provider.Chain, 0o600))
	secsipidx(t, "-check", "-identity", found[1], "-fpubkey", chain, "-expire", "600", "-ca-file", provider.CAFile, "-cert-verify", "5")
	claims, _ := base64.RawURLEncoding.DecodeString(found[2])
	if !regexp.MustCompile(`^{"attest":"A","dest":{"tn":\["12025550199"]},"iat":\d+,"orig":{"tn":"12025550100"},"origid":"[\w-]{36}"}$`).Match(claims) {
		t.Errorf("the claims are %s", claims)
	}
	s.takeOver(kill)
	c.talksWith(p)
	p.hangUpOn(c)
	if legs := s.recorded(1)[0].Legs; legs[0].Attestation+legs[1].Attestation != "A" {
		t.Errorf("%+v", legs)
	}
}

func TestSecsipidxsSignatureIsVerified(t *testing.T) {
	if !isolated(t, "baresip", "sipp", "secsipidx") {
		return
	}
	s, provider, p, c := newSignedSite(t)
	c.identity = secsipidx(t, "-sign-full", "-orig-tn", theirNumber[1:], "-dest-tn", ourNumber[1:], "-attest", "A", "-x5u", provider.CertificateURL, "-k", provider.KeyFile)
	c.sipp(1)
	p.rings()()
	s.answered(1)
	s.takeOver(kill)
	c.talksWith(p)
	p.hangUpOn(c)
	if record := s.recorded(1)[0]; record.Verification != "passed" || record.Attestation != "A" {
		t.Errorf("%+v", record)
	}
	p.printed(";verstat=") // On a crowded machine the phone may be rung before the verdict.
}
