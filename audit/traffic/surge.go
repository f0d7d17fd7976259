package traffic

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
)

const (
	surgeDomain   = "surge.example"
	busyExtension = "999"
	// diallers is enough sockets that none overflows.
	diallers = 64
	// mostAttempts keeps a recorder that falls behind from drowning in its own retransmissions, which would silence its phones.
	mostAttempts = 2500
	// emergencyEvery is how often the surging tenant also dials the emergency number.
	emergencyEvery = 200 * time.Millisecond
)

// surger is a tenant that now and then asks for far more calls than a server can set up. All that it dials is busy.
type surger struct {
	diallers        []*agent.Agent
	busy, emergency *agent.Agent
}

// provisionSurger creates its parties, and writes the tenant. They have IP addresses of their own, as another firm would.
func (r *Recorder) provisionSurger(file io.Writer) error {
	party := func(n int, user string) (*agent.Agent, error) {
		return agent.New(r.life, agent.Config{
			Name: user + "@surge", User: user, Domain: surgeDomain, Password: "secret-surge" + user, Surging: true,
			Local: r.SurgeFrom[n%len(r.SurgeFrom)], Servers: r.Servers, Fixed: r.Fixed, Log: r.Client.Log,
		})
	}
	var err error
	if r.surger.busy, err = party(0, busyExtension); err != nil {
		return err
	}
	if r.surger.emergency, err = party(0, "emergency"); err != nil {
		return err
	}
	const phone = "      - {extension: %q, password: %q}\n"
	fmt.Fprintf(file, "  - name: surge\n    domain: %s\n    caller_id: \"+13039990000\"\n    max_calls: 10000\n    phones:\n"+phone, surgeDomain, busyExtension, r.surger.busy.Password)
	for n := range diallers {
		dialler, err := party(n, fmt.Sprint(firstExtension+n))
		if err != nil {
			return err
		}
		r.surger.diallers = append(r.surger.diallers, dialler)
		fmt.Fprintf(file, phone, dialler.User, dialler.Password)
	}
	return nil
}

// Surge sends SurgeRate calls a second to one service address until ctx ends, and returns when each has its outcome.
func (r *Recorder) Surge(ctx context.Context, address int) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	var open atomic.Int64
	dial := func(n int, number string) {
		open.Add(1)
		attempts.Go(func() {
			defer open.Add(-1)
			attempt := r.surger.diallers[n%diallers].Attempt("sip:"+number+"@"+surgeDomain, r.Servers[address%len(r.Servers)])
			attempt.Emergency = number != busyExtension
			r.Client.Log.Add(history.History{Attempts: []history.Attempt{attempt}})
		})
	}
	start, calls, emergencies := time.Now(), 0, 0
	for agent.Sleep(ctx, time.Millisecond) {
		for due := int(time.Since(start).Seconds() * r.SurgeRate); calls < due; calls++ {
			if open.Load() < mostAttempts {
				dial(calls, busyExtension)
			}
		}
		if time.Since(start) > time.Duration(emergencies)*emergencyEvery {
			dial(emergencies, "911")
			emergencies++
		}
	}
	r.Client.Log.Add(history.History{Surges: []history.Span{{From: history.At(start), To: history.Now()}}})
}
