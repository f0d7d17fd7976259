package endpoint_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const password = "secret"

// rival is a Kamailio and an rtpengine: a server that shares no assumption with the endpoints.
type rival struct {
	address   netip.Addr
	phones    netip.Prefix
	rtpengine *os.Process
}

func startProgram(t *testing.T, name string, args ...string) *os.Process {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		nettest.Lacks(t, "%s is not installed", name)
	}
	command := exec.Command(name, args...)
	command.Stderr = t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
	})
	return command.Process
}

func awaitListener(t *testing.T, address string) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			_ = conn.Close()
			return
		}
	}
	t.Fatal("nothing listens on", address)
}

func startRival(t *testing.T) *rival {
	t.Helper()
	network := nettest.Loopback16(t).Addr()
	r := &rival{
		address: netip.AddrFrom4([4]byte{127, network.As4()[1], 4, 1}),
		phones:  netip.PrefixFrom(network, 22),
	}
	ip, dir := r.address.String(), t.TempDir()
	r.rtpengine = startProgram(t, "rtpengine", "--config-file=none", "--table=-1", "--foreground", "--log-stderr", "--log-level=3",
		"--interface="+ip, "--listen-ng="+ip+":2223", "--listen-cli="+ip+":2224", "--port-min=20000", "--port-max=22000",
		"--delete-delay=0", "--endpoint-learning=immediate",
		"--num-threads=1") // On a busy machine two threads reorder a stream.
	awaitListener(t, ip+":2224")
	template, err := os.ReadFile("testdata/kamailio.cfg")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "kamailio.cfg")
	if err := os.WriteFile(path, []byte(strings.NewReplacer("@ADDRESS@", ip, "@PASSWORD@", password).Replace(string(template))), 0o600); err != nil {
		t.Fatal(err)
	}
	startProgram(t, "kamailio", "-DD", "-E", "-f", path, "-Y", dir, "-w", dir)
	awaitListener(t, ip+":5060")
	return r
}

const internalCalls = `
name: test
servers: 1
store_members: 1
tenants: 2
phones: 120
numbers: 0
trunks: 0
single_registration_trunks: 0
warmup_s: 3
settle_s: 10
concurrent_calls: 15
ring_s: [0.2, 0.6]
call_mix: {inbound: 0, outbound: 0, internal: 1, ring_group: 0, forwarded: 0}
`

// play runs one share on a network of so many bits against a new rival, and calls during when the run begins.
func play(t *testing.T, bits int, fields string, during func(*rival)) []trace.Event {
	t.Helper()
	r := startRival(t)
	r.phones = netip.PrefixFrom(r.phones.Addr().Next(), bits)
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(internalCalls+fields), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	population := scenario.Populate(s)
	for i := range population.Phones {
		population.Phones[i].Password = password
	}
	var log bytes.Buffer
	var disturbing sync.WaitGroup
	defer disturbing.Wait()
	disturbing.Go(func() {
		time.Sleep(s.Warmup.Duration())
		during(r)
	})
	err = endpoint.Run(context.Background(), endpoint.Config{
		Scenario: s, Population: population, Shares: 1, Servers: [][]netip.Addr{{r.address}}, Nets: []netip.Prefix{r.phones},
		Start: time.Now(), Log: &log,
	})
	if err != nil {
		t.Fatal(err)
	}
	var events []trace.Event
	for event, err := range trace.Read(&log) {
		if err != nil {
			t.Fatal(err)
		}
		events = append(events, event)
	}
	return events
}

// tally counts events by a short description of each.
func tally(events []trace.Event) map[string]int {
	counts := map[string]int{}
	for _, e := range events {
		switch {
		case e.Call != nil:
			counts[fmt.Sprintf("call %s %d lost=%s refused=%v", e.Call.Plan, e.Call.Status, e.Call.Lost, e.Call.Refused)]++
		case e.End != nil:
			counts[fmt.Sprint("end ", e.End.Cause)]++
		case e.Action != nil:
			counts[fmt.Sprint(e.Action.Kind, " ", e.Action.Status)]++
		case e.Registration != nil:
			counts[fmt.Sprint("register ", e.Registration.Reason, " ", e.Registration.Status)]++
		case e.DialogError != nil:
			counts[fmt.Sprint("error ", e.DialogError.Kind, " ", e.DialogError.Detail)]++
		case e.OddAudio != nil:
			counts[e.OddAudio.Kind]++
		case e.Gap != nil && e.Gap.Lost > 10:
			counts["long gap"]++
		}
	}
	return counts
}

// crossedBye reports whether a request rightly got 481 or 487, or its end found the call gone, because the call
// had ended by then (RFC 3261 §15.1.2).
func crossedBye(e trace.Event, events []trace.Event) bool {
	var call trace.CallID
	switch {
	case e.Action != nil && (e.Action.Status == 481 || e.Action.Status == 487):
		call = e.Action.Call
	case e.End != nil && e.End.Cause == trace.Gone:
		call = e.End.Call
	default:
		return false
	}
	return slices.ContainsFunc(events, func(other trace.Event) bool {
		return other.Call != nil && other.Call.ID == call && other.Call.Lost == "" && other.Call.Ended != 0 && other.Call.Ended <= e.At
	})
}

// expectExactly checks that each of the descriptions occurs, and no other, and that every end heard its partner.
func expectExactly(t *testing.T, events []trace.Event, descriptions ...string) {
	t.Helper()
	counts := tally(slices.DeleteFunc(slices.Clone(events), func(e trace.Event) bool { return crossedBye(e, events) }))
	t.Log(counts)
	for _, description := range descriptions {
		if counts[description] == 0 {
			t.Errorf("no %q", description)
		}
		delete(counts, description)
	}
	if len(counts) > 0 {
		t.Errorf("unexpected: %v", counts)
	}
	partners := map[trace.CallID]*trace.End{}
	for _, e := range events {
		if e.End == nil {
			continue
		}
		if other := partners[e.End.Call]; other != nil && (heardLittle(e.End, other) || heardLittle(other, e.End)) {
			t.Errorf("an end heard little of its partner: %+v and %+v", *e.End, *other)
		}
		partners[e.End.Call] = e.End
	}
}

// heardLittle allows for the second or so in which one end's call is up and the other's is not.
func heardLittle(listener, speaker *trace.End) bool {
	return speaker.Audio.Sent > 100 && listener.Audio.Accepted < speaker.Audio.Sent/2
}

func TestCallsThroughKamailio(t *testing.T) {
	t.Parallel()
	events := play(t, 22, `
run_s: 9
nat_share: 0.5
transports: {udp: 0.7, tcp: 0.3, tls: 0}
register_interval_s: {nat_udp: 8, other: 600}
keepalive_s: 1
network: {endpoint_rtt_ms: [10, 60]}
answer_ratio: 0.5
call_length: {distribution: lognormal, median_s: 5, sigma: 0.3, max_s: 20}
actions_per_call_minute: {dtmf: 10, refresh: 10}
quirks: {strict_source: 0.5, follows_any_source: 0.2, slow_reinvite: 0.2, near_wrap: 0.3, outbound_proxy_only: 0.3}
bursts: [{at_s: 1, kind: power_cycle, share: 0.2, off_s: 1, over_s: 1}]
`, func(*rival) {})
	// A call that still rings when the run ends is cancelled, whatever its plan.
	for _, e := range events {
		if e.Call != nil && e.Call.Status == 487 && !e.Call.Refused {
			e.Call.Plan = trace.Cancel
		}
	}
	expectExactly(t, events, "register boot 200", "register refresh 200", "refresh 200", "dtmf 200", "end hung_up", "end remote_bye", "end unanswered",
		"call answer 200 lost= refused=false", "call busy 486 lost= refused=false",
		"call cancel 487 lost= refused=false", "call no_answer 480 lost= refused=false")
}

const longCalls = `
nat_share: 0
transports: {udp: 1, tcp: 0, tls: 0}
answer_ratio: 1
call_length: {distribution: lognormal, median_s: 100000, sigma: 0, max_s: 100000}
`

func TestEncryptedHoldIsNoSilence(t *testing.T) {
	t.Parallel()
	events := play(t, 22, longCalls+`
run_s: 12
srtp_share: 1
quirks: {silence_suppression: 0.5, late_offer: 0.3, near_wrap: 0.5}
bursts: [{at_s: 0, kind: holds, share: 1, over_s: 0.5}]
`, func(*rival) {})
	expectExactly(t, events, "register boot 200", "hold 200", "resume 200", "end hung_up", "end remote_bye", "call answer 200 lost= refused=false")
}

func TestFrozenRelayIsSilence(t *testing.T) {
	t.Parallel()
	for _, bits := range []int{22, 32} {
		t.Run(fmt.Sprint("network of /", bits), func(t *testing.T) {
			t.Parallel()
			freezeRelay(t, bits)
		})
	}
}

func freezeRelay(t *testing.T, bits int) {
	var length time.Duration
	events := play(t, bits, longCalls+"run_s: 4\n", func(r *rival) {
		time.Sleep(time.Second)
		_ = r.rtpengine.Signal(syscall.SIGSTOP)
		start := time.Now()
		time.Sleep(600 * time.Millisecond)
		length = time.Since(start)
		_ = r.rtpengine.Signal(syscall.SIGCONT)
	})
	worst := map[trace.EndID]time.Duration{}
	for _, e := range events {
		if e.Gap != nil {
			worst[e.Gap.End] = max(worst[e.Gap.End], e.Gap.Silence)
		}
	}
	if len(worst) != 30 {
		t.Errorf("%d ends heard a gap, not all 30", len(worst))
	}
	for end, silence := range worst {
		if silence < length*3/4 || silence > length*2 {
			t.Errorf("end %d heard %v of silence in a freeze of %v", end, silence, length)
		}
	}
}

func TestDeadRelayLosesCalls(t *testing.T) {
	t.Parallel()
	events := play(t, 22, longCalls+"run_s: 5\npatience_s: [1, 2]\n", func(r *rival) {
		time.Sleep(time.Second) // For the warm-up's last calls.
		_ = r.rtpengine.Kill()
	})
	counts := tally(events)
	if counts["call answer 200 lost=patience refused=false"] != 15 || counts["long gap"] != 30 {
		t.Errorf("want 15 calls lost and 30 gaps, got %v", counts)
	}
}
