package ua

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/sdp/v3"

	"stayline/internal/lab/endpoint/audio"
)

// browser is the certificate of a phone on WebSocket, for one call.
type browser struct {
	certificate tls.Certificate
	fingerprint string
}

func newBrowser() *browser {
	certificate, _ := selfsign.GenerateSelfSigned() // It fails only without randomness.
	return &browser{certificate, audio.Fingerprint(certificate.Certificate[0])}
}

func (b *browser) attributes(answering bool) string {
	setup := "actpass"
	if answering {
		setup = "active"
	}
	return fmt.Sprintf("a=mid:0\r\na=rtcp-mux\r\na=ice-ufrag:%s\r\na=ice-pwd:aLiteAgentNeverUsesThisOne\r\na=fingerprint:%s\r\na=setup:%s\r\n", audio.Fragment, b.fingerprint, setup)
}

// with completes the cluster's half of a session. It returns nil for a phone that is no browser.
func (b *browser) with(cluster *audio.WebRTC) *audio.WebRTC {
	if b == nil {
		return nil
	}
	both := *cluster
	both.Certificate = b.certificate
	return &both
}

// readWebRTC returns the cluster's half of a session.
func readWebRTC(parsed *sdp.SessionDescription, address netip.AddrPort) (*audio.WebRTC, error) {
	value := func(key string) string {
		text, _ := parsed.MediaDescriptions[0].Attribute(key)
		return text
	}
	cluster := &audio.WebRTC{Fragment: value("ice-ufrag"), Password: value("ice-pwd"), Fingerprint: value("fingerprint")}
	_, lite := parsed.Attribute("ice-lite")
	switch {
	case !lite || cluster.Password == "" || !strings.Contains(value("candidate"), fmt.Sprintf(" %s %d typ host", address.Addr(), address.Port())):
		return nil, errors.New("no ICE-lite at the stream's address")
	case cluster.Fingerprint == "" || value("setup") == "active":
		return nil, errors.New("no DTLS server with a fingerprint")
	}
	return cluster, nil
}
