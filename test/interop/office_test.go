package interop

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/operation/admin/api"
)

// standardGreeting is a little more than it takes to say that an extension is not available.
const standardGreeting = 8 * time.Second

// office is the one of docs/office.md, with two of its phones.
type office struct {
	*site
	reception, manager *phone
	carrier            carrier
	calls              int
}

// follow runs one of the page's commands on the page's own file, edited as a reader would.
func (s *site) follow(language, command string, edits *strings.Replacer) {
	page, err := os.ReadFile("../../docs/office.md")
	nettest.Must(s.t, err)
	block := regexp.MustCompile("(?s)```" + language + "\n(.*?)```\n\n```sh\nstayline " + command + " (\\S+)\n").FindStringSubmatch(string(page))
	if block == nil {
		s.t.Fatalf("the page has no file for %q", command)
	}
	path := filepath.Join(s.dir, block[2])
	nettest.Must(s.t, os.WriteFile(path, []byte(edits.Replace(block[1])), 0o600))
	args := append(strings.Fields(command), path, "--dir", s.cluster.Dir)
	if output, err := exec.Command(os.Getenv(binaryVariable), args...).CombinedOutput(); err != nil || strings.Contains(string(output), "warning") {
		s.t.Fatalf("stayline %s: %v\n%s", command, err, output)
	}
}

func TestOfficeFromTheDocsWorksBeforeAndAfterAMachineLoss(t *testing.T) {
	if !isolated(t, "baresip", "linphonec", "sipp") {
		return
	}
	o := &office{site: newSite(t, config.ModeARP)}
	o.domain = "acme.example"
	o.follow("csv", "import phones", strings.NewReplacer())
	o.reception, o.manager = o.newPhone(linphone, setup{Provisioned: "change-me-100"}), o.newPhone(baresip, setup{Provisioned: "change-me-101"})
	o.carrier = carrier{o.newClient("carrier")}
	nettest.Must(t, os.WriteFile(filepath.Join(o.dir, "hello.wav"), toneFile(signals["main"], 2), 0o600))
	// The office is kept open, since the test may run at any hour.
	o.follow("yaml", "apply", strings.NewReplacer(
		"198.51.100.20", o.carrier.IP.String(), "mon-fri 08:30-17:30", "mon-sun 00:00-24:00", `"07-04", "12-24..01-01"`, ""))
	o.carrier.sipp()
	o.manager.expect("Messages-Waiting: no")
	o.workADay(func() {})
	o.workADay(func() { o.takeOver(lose) })
}

// send runs another SIPp on a carrier's machine, for one call or request to the first server's address.
func (s *site) send(on carrier, scenario, user string, data map[string]any) carrier {
	s.senders++
	c := carrier{&client{site: s, t: s.t, host: on.host, IP: on.IP, Dir: fmt.Sprint(on.Dir, s.senders)}}
	nettest.Must(s.t, os.Mkdir(c.Dir, 0o700))
	c.render(scenario, scenario, data)
	c.run("sipp", "-sf", scenario, "-i", c.IP.String(), "-mi", c.IP.String(), "-p", strconv.Itoa(5070+s.senders), "-mp", strconv.Itoa(7000+10*s.senders),
		"-rtp_echo", "-aa", "-nostdin", "-trace_logs", "-log_file", "/dev/stderr", "-m", "1", "-s", user, network.Host(0).ServiceAddress(0).String())
	return c
}

func (o *office) customerCalls() carrier {
	return o.send(o.carrier, "carrier.xml", ourNumber, map[string]any{"Calls": true, "From": "+12025550177"})
}

func (o *office) hungUp(calls int) {
	o.t.Helper()
	o.calls += calls
	o.recorded(o.calls)
}

// awaitsBeep waits longer than the standard greeting if that began late, or again. It does not insist on the beep, which is
// so short that a phone can miss it in a stall.
func (p *phone) awaitsBeep() {
	hears := p.hearing(secondBytes / 10)
	time.Sleep(standardGreeting)
	for limit := time.Now().Add(standardGreeting); !hears(tone(1000)) && time.Now().Before(limit); {
		time.Sleep(50 * time.Millisecond)
	}
}

// workADay does what the page says to try. The fault comes in the first call.
func (o *office) workADay(fault func()) {
	reception, manager := o.reception, o.manager
	customer := o.customerCalls()
	reception.expect(`incoming call from "?Acme: \+12025550177`)
	reception.say("%s", reception.answer)
	customer.talksWith(reception)
	fault()
	customer.talksWith(reception)
	reception.say(reception.transfer, reception.uri(manager.number()))
	manager.rings()()
	reception.isHungUpOn()
	customer.talksWith(manager)
	manager.hangUpOn(customer)
	o.hungUp(1)

	customer = o.customerCalls()
	reception.expect(reception.ringing)
	eventually(o.t, "the server knows that reception rings", func() bool {
		calls, _ := o.api.Calls(o.t.Context())
		if len(calls) != 1 {
			return false
		}
		trace, _ := api.Fetch[api.Trace](o.t.Context(), o.api, api.Request{Path: "/v1/calls/" + string(calls[0].ID) + "/trace"})
		return strings.Contains(fmt.Sprint(trace.Messages), "SIP/2.0 180")
	})
	manager.say(manager.dial, manager.uri("*8"))
	manager.expect(manager.connected)
	reception.isHungUpOn()
	customer.talksWith(manager)
	manager.hangUpOn(customer)
	o.hungUp(2)

	reception.dials("500", "main")
	reception.presses(manager.number())
	manager.expect(manager.ringing)
	manager.say("%s", manager.hangUp)
	reception.awaitsBeep()
	time.Sleep(3 * time.Second)
	reception.hangsUp()
	manager.expect("Voice-Message: 1/0")
	manager.say(manager.dial, manager.uri("*97"))
	manager.expect(manager.connected)
	time.Sleep(time.Second)
	hears := manager.listen()
	manager.presses("4711#1")
	hears(reception.tone, "the message")
	manager.expect("Voice-Message: 0/1")
	manager.presses("7")
	manager.expect("Voice-Message: 0/0")
	manager.hangsUp()
	o.hungUp(2)

	manager.say(manager.dial, manager.uri("119"))
	o.carrier.rings()
	o.carrier.talksWith(manager)
	manager.hangUpOn(o.carrier)
	o.hungUp(1)
}
