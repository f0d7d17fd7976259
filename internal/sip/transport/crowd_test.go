package transport

import (
	"bytes"
	"crypto/tls"
	"sync"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
)

// jam keeps a crowd from moving until the function that it returns is called.
func jam(t *testing.T, c *crowd) (release func()) {
	gone := make(chan struct{})
	release = sync.OnceFunc(func() { close(gone) })
	t.Cleanup(release)
	c.Queue(1<<7, func() { <-gone })
	return release
}

func TestOnlyAnIdlePhonesHandshakeMakesWay(t *testing.T) {
	r := newRig(t, someIP(), withCertificate(t, "server.test"))
	start := time.Now()
	time.AfterFunc(yieldTime, jam(t, r.connecting))
	idle := r.dialTLS(&tls.Config{})
	if took := time.Since(start); took < yieldTime {
		t.Errorf("a handshake took %v", took)
	}
	jam(t, r.connecting)
	r.greet(r.dial("udp"))
	r.quota.expect(idle.Flow.Remote.Addr())
	r.greet(r.dialTLS(&tls.Config{}))
}

func TestARegisterWaitsOnceAndACallNotAtAll(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	release, phone := jam(t, r.registering), r.dial("udp")
	register := phone.Register()
	phone.send(register)
	phone.send(register)
	phone.send(bytes.ReplaceAll(register, []byte("REGISTER"), []byte("BYE")))
	want := func(method sipgo.RequestMethod) {
		t.Helper()
		if got := await(t, r.arrivals).message.CSeq().MethodName; got != method {
			t.Fatalf("%s came in the place of %s", got, method)
		}
	}
	want(sipgo.BYE)
	release()
	want(sipgo.REGISTER)
	if time.Sleep(lull); len(r.arrivals) > 0 {
		t.Error("the copy came too")
	}
}
