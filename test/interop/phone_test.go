package interop

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// tones tell the phones apart. They lie above the music on hold.
var tones = [clients]float64{1300, 1700, 2100, 2500}

// model is how one kind of softphone is started and worked.
type model struct {
	start                                        func(*phone)
	dial, answer, hangUp, hold, resume, transfer string        // Its commands.
	ringing, connected, held, ended              string        // What it prints.
	keyTime                                      time.Duration // How long it takes to send a key.
	heard                                        string        // The files that get what it hears.
}

var baresip = &model{
	start: func(p *phone) {
		p.render("config", "baresip.conf", p)
		p.render("accounts", "baresip.accounts", p)
		if p.Provisioned != "" {
			defer p.withholdAccount()()
		}
		p.run("baresip", "-f", p.Dir)
	},
	dial: "/dial %s", answer: "/accept", hangUp: "/hangup", hold: "/hold", resume: "/resume", transfer: "/transfer %s",
	ringing: `Incoming call`, held: `call: hold`, connected: `Call established`, ended: `terminated \(duration`,
	heard: "dump-*-dec.wav", keyTime: 400 * time.Millisecond,
}

// withholdAccount returns the way to give baresip its account once it runs. Version 1.0 subscribes to its mailbox in an
// endless loop if it has registered before a timer that it sets as it starts.
func (p *phone) withholdAccount() (give func()) {
	account, err := os.ReadFile(p.path("accounts"))
	nettest.Must(p.t, errors.Join(err, os.Truncate(p.path("accounts"), 0)))
	return func() {
		p.expect("baresip is ready")
		time.Sleep(100 * time.Millisecond)
		p.say("/uanew %s", bytes.TrimSpace(account))
	}
}

var linphone = &model{
	start: func(p *phone) {
		nettest.Must(p.t, os.MkdirAll(p.path(".local/share/linphone"), 0o700))
		p.render("rc", "linphone.rc", p)
		p.run("linphonec", "-c", p.path("rc"))
		for _, step := range [][2]string{
			{"soundcard use files", "Using wav files"}, {"play " + p.path("tone.wav"), "linphonec>"}, {"record " + p.path("heard.wav"), "linphonec>"},
		} {
			p.say("%s", step[0])
			p.expect(step[1])
		}
	},
	dial: "call %s", answer: "answer", hangUp: "terminate", hold: "pause", resume: "resume", transfer: "transfer %s",
	ringing: `Receiving new incoming call`, held: `is now paused`, connected: `Call (\d+) with .* connected`, ended: `Call \d+ with .* ended`,
	heard: "heard.wav", keyTime: 1100 * time.Millisecond,
}

// setup is how a phone is connected.
type setup struct {
	server    network.Host // Whose service address it uses.
	nat       bool
	IPv6      bool
	Transport string // udp if empty; tls brings SRTP with it.
	Outbound  bool   // baresip uses RFC 5626.
	Direct    bool   // baresip has no outbound proxy, so the domain must be its server's address.
	Info      bool   // linphone sends its keys by INFO.
	Push      bool   // linphone registers as a mobile.
	Opus      bool   // baresip has no other codec.
	Interval  int    // Seconds between registrations: 600.
	// Provisioned is its password, if its extension exists already. baresip then subscribes to its mailbox.
	Provisioned string
}

type phone struct {
	*client
	*model
	setup
	Extension, Domain, Password, Certificate string
	Server                                   netip.AddrPort
	tone                                     sound
	// dumpEnded says that baresip 1.0 has held the call, after which it records no more, with or without a server.
	dumpEnded bool
}

// newPhone provisions an extension, starts a softphone and waits until it has registered.
func (s *site) newPhone(m *model, how setup) *phone {
	index := int(s.nextHost - servers)
	p := &phone{
		model: m, setup: how, tone: tone(tones[index]), Extension: strconv.Itoa(100 + index), Domain: s.domain, Password: cmp.Or(how.Provisioned, password),
		Certificate: s.certificate(), Server: netip.AddrPortFrom(how.server.ServiceAddress(0), 5060),
	}
	p.Interval = cmp.Or(how.Interval, 600)
	switch how.Transport {
	case "":
		p.Transport = "udp"
	case "tls":
		p.Server = netip.AddrPortFrom(p.Server.Addr(), 5061)
	}
	if p.client = s.newClient(p.Extension); how.nat {
		p.hide()
	}
	if how.IPv6 {
		p.IP, p.Server = network.IPv6(p.IP), netip.AddrPortFrom(network.IPv6(p.Server.Addr()), p.Server.Port())
	}
	if how.Provisioned == "" {
		s.addPhone(directory.Phone{Extension: p.Extension, SRTP: how.Transport == "tls"})
	}
	nettest.Must(s.t, os.WriteFile(p.path("tone.wav"), toneFile(tones[index], 300), 0o600))
	m.start(p)
	eventually(s.t, p.Extension+" is registered", func() bool { return p.source() != "" })
	return p
}

// source returns where the phone's newest registration came from; empty if it has none.
func (p *phone) source() string {
	registrations, _ := p.site.api.Registrations(p.t.Context())
	for _, registration := range registrations {
		if registration.Extension == p.Extension {
			return registration.Source
		}
	}
	return ""
}

func (p *phone) uri(number string) string { return "sip:" + number + "@" + p.Domain }

// party is the other end of a phone's call.
type party interface {
	number() string
	// rings waits for a call, and returns the way to answer it.
	rings() (pickUp func())
	talksWith(*phone)
	hearsMusic()
	isHungUpOn()
}

// call dials, and waits until audio flows both ways. It returns the phone's own name for the call.
func (p *phone) call(other party) string {
	p.t.Helper()
	p.say(p.dial, p.uri(other.number()))
	other.rings()()
	id := p.expect(p.connected)
	other.talksWith(p)
	return id
}

func (p *phone) number() string { return p.Extension }

func (p *phone) rings() func() {
	p.t.Helper()
	p.expect(p.ringing)
	return func() {
		p.say("%s", p.answer)
		p.expect(p.connected)
	}
}

func (p *phone) talksWith(other *phone) {
	p.t.Helper()
	first, second := p.listen(), other.listen()
	first(other.tone, "the tone of "+other.Extension)
	second(p.tone, "the tone of "+p.Extension)
}

func (p *phone) isHungUpOn() {
	p.t.Helper()
	p.expect(p.ended)
}

// listen returns a wait for one second of a sound, in what the phone records from now on.
func (p *phone) listen() func(wanted sound, what string) {
	if p.dumpEnded {
		return func(sound, string) { p.receivesAudio() }
	}
	hears := p.hearing(secondBytes)
	return func(wanted sound, what string) {
		p.t.Helper()
		eventually(p.t, fmt.Sprintf("%s hears %s", p.Extension, what), func() bool { return hears(wanted) })
	}
}

// hearing returns a check for so many bytes of a sound, in what the phone records from now on or since the check last held.
func (p *phone) hearing(enough int) func(wanted sound) bool {
	passed, heard := map[string]int{}, 0
	each := func(use func(fresh []byte)) {
		files, _ := filepath.Glob(p.path(p.heard))
		for _, file := range files {
			audio, _ := os.ReadFile(file)
			if len(audio) < passed[file] { // linphone starts its file again with each new stream.
				passed[file] = 0
			}
			fresh := audio[passed[file]:]
			fresh = fresh[:len(fresh)/frameBytes*frameBytes]
			passed[file] += len(fresh)
			use(fresh)
		}
	}
	each(func([]byte) {})
	return func(wanted sound) bool {
		each(func(fresh []byte) {
			for frame := range slices.Chunk(fresh, frameBytes) {
				if wanted(frame) {
					heard += frameBytes
				}
			}
		})
		if heard < enough {
			return false
		}
		heard = 0
		return true
	}
}

// hangUpOn ends the call, and waits until both ends have seen it end.
func (p *phone) hangUpOn(other party) {
	p.t.Helper()
	p.say("%s", p.hangUp)
	p.expect(p.ended)
	other.isHungUpOn()
}

// presses sends keys at a person's pace.
func (p *phone) presses(keys string) {
	for _, key := range keys {
		p.say("%c", key)
		if time.Sleep(p.keyTime); p.Info && p.model == linphone {
			p.catchesUp()
		}
	}
}

// catchesUp waits until the phone has read the messages that have reached it. linphonec sleeps for a second after a key, and
// reads none while another key waits. It would then miss the 200 to one INFO, and hold back all the others until the last key.
func (p *phone) catchesUp() {
	p.t.Helper()
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(p.IP, 5060)))
	nettest.Must(p.t, err)
	defer conn.Close()
	id, uri := rand.Text(), p.uri(p.Extension)
	_, err = conn.Write(sip.Lone{
		Method: sipgo.OPTIONS, Target: uri, Transport: sip.UDP, SentBy: netip.MustParseAddrPort(conn.LocalAddr().String()), Branch: "z9hG4bK" + id,
		From: uri, To: uri, CallID: id, Seq: 1,
	}.Bytes())
	nettest.Must(p.t, errors.Join(err, conn.SetDeadline(time.Now().Add(patience))))
	_, err = conn.Read(make([]byte, 1))
	nettest.Must(p.t, err)
}

func (p *phone) holds() {
	p.t.Helper()
	p.say("%s", p.hold)
	p.expect(p.held)
	p.dumpEnded = p.model == baresip
}

func (p *phone) hearsMusic() {
	p.t.Helper()
	p.listen()(music, "music")
}

// receivesAudio waits until baresip's newest sequence number has gone up by a second's worth.
func (p *phone) receivesAudio() {
	p.t.Helper()
	count := func() int {
		p.say("/audio_debug")
		sequence, err := strconv.Atoi(p.expect(`seq_put=(\d+)`))
		nettest.Must(p.t, err)
		return sequence
	}
	before := count()
	eventually(p.t, p.Extension+" receives audio", func() bool { return uint16(count()-before) >= secondBytes/frameBytes })
}
