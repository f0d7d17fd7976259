package transport

import (
	"bytes"
	"os/exec"
	"runtime"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/sip"
)

// The first message holds its reader up, so the second lies in the socket.
func TestAMessageIsDatedFromItsArrivalAtTheMachine(t *testing.T) {
	const unread = 2 * pauseTime
	for _, network := range []string{"udp", "tcp"} {
		r := idleRig(t, Config{})
		held, release := make(chan struct{}, 2), make(chan struct{})
		r.cfg.OnMessage = func(message sipgo.Message, flow sip.Flow, at time.Time) {
			held <- struct{}{}
			<-release
			r.arrivals <- input{message, flow, at}
		}
		r.ip = someIP()
		nettest.Must(t, r.Hold(cluster.Address{IP: r.ip, Epoch: 1}))
		c := r.dial(network)
		request := bytes.ReplaceAll(c.Register(), []byte("REGISTER"), []byte("OPTIONS"))
		c.send(request)
		await(t, held)
		r.pauses.mu.Lock() // As if the whole process stood still.
		c.send(request)
		time.Sleep(unread)
		resumed := clock.Now()
		r.pauses.mu.Unlock()
		close(release)
		await(t, r.arrivals)
		if age := resumed.Sub(await(t, r.arrivals).at); age < unread/2 {
			t.Errorf("over %s it is %v old after %v", network, age, unread)
		}
	}
}

func TestAStepOfTheWallClockMakesNoDatagramOlder(t *testing.T) {
	const waited = 3 * time.Second
	start, boot := time.Unix(1e9, 0), clock.Boot(time.Minute)
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		s := stamps{wallAhead(start, boot)}
		wall, now := start.Add(10*time.Second+step), boot.Add(10*time.Second)
		before, after := s.age(wall.Add(-step-waited), wall, now), s.age(wall.Add(-waited), wall, now)
		if before != waited || after != waited {
			t.Errorf("around a step of %v, datagrams are %v and %v old", step, before, after)
		}
	}
}

// The collections stop the reader at any instruction, also between its readings of two clocks.
func TestAReaderThatIsInterruptedDatesNoDatagramBeforeItsSending(t *testing.T) {
	if !nettest.Rerun(t, func(*exec.Cmd) { t.Parallel() }) { // It stops every goroutine of its process.
		return
	}
	const datagrams, clockError = 1 << 16, 20 * time.Microsecond
	r := newRig(t, someIP(), Config{})
	c := r.dial("udp")
	request := bytes.ReplaceAll(c.Register(), []byte("REGISTER"), []byte("OPTIONS"))
	go func() {
		for t.Context().Err() == nil {
			runtime.Stack(make([]byte, 1<<16), true)
		}
	}()
	for range datagrams / 32 {
		sent := clock.Now()
		for range 32 {
			c.send(request)
		}
		for range 32 {
			if early := sent.Sub(await(t, r.arrivals).at); early > clockError {
				t.Fatalf("it arrived %v before it was sent", early)
			}
		}
	}
}
