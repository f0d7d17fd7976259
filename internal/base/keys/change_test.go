package keys

import (
	"crypto/x509"
	"net/netip"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// understands reports whether to takes both the packets and the certificate of from.
func understands(t *testing.T, to, from Secret) bool {
	nonce, ip := make([]byte, 12), netip.MustParseAddr("192.0.2.1")
	sealed := from.Cipher("test").Seal(nil, nonce, []byte("audio"), nil)
	opened, _ := to.Cipher("test").Open(sealed[:0], nonce, sealed, nil)
	leaf := must(x509.ParseCertificate(must(from.TLS("s1", ip)).Certificates[0].Certificate[0]))
	_, err := leaf.Verify(x509.VerifyOptions{Roots: must(to.TLS("s2", ip)).ClientCAs})
	if (err == nil) != (string(opened) == "audio") {
		t.Errorf("the packet reads %q, and the certificate gives %v", opened, err)
	}
	return err == nil
}

func TestNodesOneStepApartUnderstandEachOther(t *testing.T) {
	first := NewSecret()
	secret := first
	for range 2 {
		steps := []Secret{secret, must(secret.Accept(NewSecret()))}
		steps = append(steps, must(steps[1].Use()))
		steps = append(steps, must(steps[2].Retire()))
		for i, step := range steps {
			if must(Parse(step.Reveal())) != step || step.Founding() != first {
				t.Errorf("step %d does not read back, or has lost the founding secret", i)
			}
			if i > 0 && (!understands(t, step, steps[i-1]) || !understands(t, steps[i-1], step)) {
				t.Errorf("steps %d and %d are strangers", i-1, i)
			}
		}
		if secret = steps[3]; understands(t, secret, steps[0]) || understands(t, secret, first) {
			t.Error("a retired secret is still accepted")
		}
		if _, err := steps[1].Retire(); err == nil || must(steps[2].Use()) != steps[2] {
			t.Error("a step was skipped, or undone by its repeat")
		}
	}
}
