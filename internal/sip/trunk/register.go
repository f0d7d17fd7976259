package trunk

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

const (
	defaultSeconds  = 600
	registerTimeout = 8 * time.Second
	maxBackoff      = 32 * time.Second
	// maxRetryAfter keeps one wrong header from taking a trunk out for days.
	maxRetryAfter = time.Hour
	// maxRepeats bounds the challenges and corrections within one attempt.
	maxRepeats = 5
)

// registration is the state of a line's REGISTER requests.
type registration struct {
	sent     uint16 // Requests under this epoch.
	asking   bool
	rest     func() // Cancels the wait for the next attempt. Nil when one is due.
	hurry    bool   // Something changed during the attempt, so no rest follows it.
	failures int
	minimum  uint32 // The carrier's Min-Expires.
	// apart removes retired contacts in a request of their own, for a carrier that counts before it removes.
	apart   bool
	refusal string
	// reconnectAt is the time of the last attempt for a lost connection, or of the next.
	reconnectAt time.Time
	// retryAt has the hosts that have asked for no REGISTER until then.
	retryAt map[netip.AddrPort]time.Time
}

// attempt is one try at registering, with the requests that it takes to answer challenges.
type attempt struct {
	remote  netip.AddrPort
	contact string // Empty if it only removes.
	retired []string
	repeats int
	// challenges are answered in each of its requests.
	challenges auth.Challenges
}

// chooseContact keeps the Contact for as long as the address stays, because a carrier compares CSeq only for
// the same one. An earlier Contact is remembered until the carrier has removed it.
func (l *line) chooseContact() {
	contact := ""
	if l.spec.Register && !l.leaving() {
		flow := l.m.flow(&l.spec, l.ip, netip.AddrPort{})
		contact = fmt.Sprintf("sip:%s@%s;%s=%s", l.user(), l.advertised(flow), auth.TrunkParam, l.spec.Name)
		if flow.Transport.Reliable() {
			contact += ";transport=" + strings.ToLower(flow.Transport.String())
		}
	}
	if contact == l.record.Contact {
		return
	}
	retired := slices.DeleteFunc(append(l.record.Retired, l.record.Contact), func(old string) bool { return old == "" || old == contact })
	l.record.Contact, l.record.Retired, l.record.Registered = contact, retired, false
	l.mayComeLate = len(retired) > 0
	l.registerSoon()
}

// user returns the user part of the account's URIs, escaped.
func (l *line) user() string {
	return strings.ReplaceAll(url.PathEscape(l.spec.User()), ":", "%3A")
}

func (l *line) registerSoon() {
	if l.rest != nil {
		l.rest()
	}
	l.rest, l.hurry, l.failures = nil, l.asking, 0
}

// ConnectionLost has the trunks that registered over the connection register anew, since a carrier may send calls only along
// that (RFC 5626 §4.4.1). One that closes every idle connection gets no more REGISTERs than probes.
func (m *Manager) ConnectionLost(flow sip.Flow) {
	now := m.cfg.Loop.Now()
	for _, name := range slices.Sorted(maps.Keys(m.lines)) {
		l := m.lines[name]
		if host := l.host(flow.Remote); host == nil || !host.Registrar || !l.record.Registered || flow != m.flow(&l.spec, l.ip, flow.Remote) || l.reconnectAt.After(now) {
			continue
		}
		wait := max(l.reconnectAt.Add(probeEvery).Sub(now), 0)
		l.reconnectAt = now.Add(wait)
		l.after(wait, func() {
			l.registerSoon()
			l.advance()
		})
	}
}

func (l *line) registerIfDue() {
	if l.asking || l.rest != nil || l.record.Contact == "" && len(l.record.Retired) == 0 {
		return
	}
	hosts := slices.DeleteFunc(bestFirst(l.record.Hosts), func(host cluster.TrunkHost) bool { return host.Unlisted })
	if l.record.Contact != "" { // A last removal is tried only once, and a move may wait for it.
		hosts = l.willing(hosts)
	}
	if len(hosts) == 0 {
		return
	}
	a := &attempt{remote: hosts[l.failures%len(hosts)].Remote, contact: l.record.Contact, retired: l.nextRemovals()}
	if l.apart && len(a.retired) > 0 || len(a.retired) < len(l.record.Retired) {
		a.contact = ""
	}
	l.asking = true
	l.register(a)
}

// register removes old contacts and adds the new one in a single request, which works at a limit of one
// contact and leaves no moment with two or none. It never sends "Contact: *", which no CSeq guards.
func (l *line) register(a *attempt) {
	var contacts []string
	for _, old := range a.retired {
		contacts = append(contacts, "<"+old+">;expires=0")
	}
	seconds := "0"
	if a.contact != "" {
		seconds = strconv.Itoa(int(l.seconds()))
		contacts = append(contacts, "<"+a.contact+">;expires="+seconds)
	}
	headers := []sipgo.Header{sipgo.NewHeader("Contact", strings.Join(contacts, ", ")), sipgo.NewHeader("Expires", seconds)}
	headers = append(headers, a.challenges.Answer(auth.Request{Method: sipgo.REGISTER, URI: l.target()}, l.spec.Username, l.spec.Password)...)
	l.sent++
	l.exchange(request{
		method: sipgo.REGISTER, remote: a.remote, callID: l.record.CallID, seq: l.record.Epoch.Sequence(l.sent),
		headers: headers, timeout: registerTimeout,
	}, func(response *sipgo.Response) {
		if a.repeats++; response != nil && a.repeats <= maxRepeats && l.repeat(a, response) {
			return
		}
		l.conclude(a, response)
	})
}

func (l *line) seconds() uint32 {
	return max(uint32(cmp.Or(l.spec.RegisterSeconds, defaultSeconds)), l.minimum)
}

// repeat sends the request again if the response says how to mend it.
func (l *line) repeat(a *attempt, response *sipgo.Response) bool {
	switch response.StatusCode {
	case sipgo.StatusUnauthorized, sipgo.StatusProxyAuthRequired:
		worthAnswering := a.challenges.Take(response, false) // Carriers block those who insist on a wrong password.
		if worthAnswering {
			l.register(a)
		}
		return worthAnswering
	case sipgo.StatusIntervalToBrief:
		minimum, err := strconv.ParseUint(strings.Join(sip.Values(response, "Min-Expires"), ""), 10, 31)
		if err == nil {
			l.minimum, a.challenges = uint32(minimum), auth.Challenges{}
			l.register(a)
		}
		return err == nil
	}
	return false
}

func (l *line) conclude(a *attempt, response *sipgo.Response) {
	var wait time.Duration
	accepted := response != nil && response.IsSuccess()
	abandons := !accepted && a.contact == "" && l.abandonsRemoval(response)
	if accepted || abandons {
		l.dropRetired(a.retired)
	}
	if response != nil && !accepted {
		l.noteRetryAfter(a.remote, response)
	}
	switch {
	case accepted:
		if l.failures, l.refusal = 0, ""; a.contact != "" {
			wait = l.registered(a, response)
		}
		wait = l.retireListed(a, response, wait)
	case abandons:
	case response != nil && !l.apart && a.contact != "" && len(a.retired) > 0:
		l.apart = true
	default:
		wait = l.failed(response)
	}
	if wait > 0 && !l.hurry {
		l.restFor(wait)
	}
	l.asking, l.hurry = false, false
	l.advance()
}

// registered returns the time until the refresh: half of what was granted, which leaves room for a takeover.
func (l *line) registered(a *attempt, response *sipgo.Response) time.Duration {
	l.record.Registered = a.contact == l.record.Contact
	for i, host := range l.record.Hosts {
		l.record.Hosts[i].Registrar = host.Remote == a.remote
	}
	granted := grantOf(response, a.contact, l.seconds())
	l.noteBinding(a.remote, granted)
	return max(time.Duration(granted)*time.Second/2, time.Second)
}

// grantOf returns the seconds for which a 200 grants our contact (RFC 3261 §10.2.4). It lists other devices' too. If the
// carrier has rewritten ours, that is among those which name a trunk, or else among all, and the shortest is safe.
func grantOf(response *sipgo.Response, ours string, asked uint32) uint32 {
	live := slices.DeleteFunc(sip.Contacts(&response.MessageData), func(c *sipgo.ContactHeader) bool { return sip.Expires(response, c, asked) == 0 })
	listed := slices.DeleteFunc(slices.Clone(live), func(c *sipgo.ContactHeader) bool { return !sip.SameURI(c.Address.String(), ours) })
	if len(listed) == 0 {
		listed = slices.DeleteFunc(slices.Clone(live), func(c *sipgo.ContactHeader) bool { return !c.Address.UriParams.Has(auth.TrunkParam) })
	}
	if len(listed) == 0 {
		listed = live
	}
	granted := asked
	for _, contact := range append(listed, &sipgo.ContactHeader{}) { // The last stands for the Expires header.
		granted = min(granted, cmp.Or(sip.Expires(response, contact, asked), asked))
	}
	return granted
}

// failed returns the time until the next attempt, which goes to the next host.
func (l *line) failed(response *sipgo.Response) time.Duration {
	refusal := "REGISTER gets no answer"
	if response != nil {
		refusal = fmt.Sprintf("REGISTER is refused with %d", response.StatusCode)
	}
	if refusal != l.refusal {
		l.m.cfg.Log.Warn("a trunk is not registered", "trunk", l.record.Name, "epoch", l.record.Epoch, "reason", refusal)
	}
	l.failures++
	l.refusal, l.record.Registered = refusal, false
	rounds := l.failures / max(len(l.record.Hosts), 1)
	if response == nil { // The timeout was wait enough, and asking a silent carrier does it no harm.
		rounds = 0
	}
	return min(time.Second/2<<min(rounds, 16), maxBackoff)
}

func (l *line) restFor(wait time.Duration) {
	l.rest = l.after(wait, func() {
		l.rest = nil
		l.advance()
	})
}

// noteRetryAfter keeps the wait that a refusal asks for. A 503 speaks for its host alone (RFC 3261 §21.5.4), and any other for the account.
func (l *line) noteRetryAfter(from netip.AddrPort, response *sipgo.Response) {
	wait, asked := sip.RetryAfter(response)
	if !asked {
		return
	}
	times := map[netip.AddrPort]time.Time{}
	for _, host := range l.record.Hosts {
		if times[host.Remote] = l.retryAt[host.Remote]; host.Remote == from || response.StatusCode != sipgo.StatusServiceUnavailable {
			times[host.Remote] = l.m.cfg.Loop.Now().Add(min(wait, maxRetryAfter))
		}
	}
	l.retryAt = times
}

// willing leaves out the hosts whose wait is not over. If that is all of them, the line rests until the first is.
func (l *line) willing(hosts []cluster.TrunkHost) []cluster.TrunkHost {
	var waits []time.Duration
	hosts = slices.DeleteFunc(hosts, func(host cluster.TrunkHost) bool {
		wait := l.retryAt[host.Remote].Sub(l.m.cfg.Loop.Now())
		waits = append(waits, wait)
		return wait > 0
	})
	if len(hosts) == 0 && len(waits) > 0 {
		l.restFor(slices.Min(waits))
	}
	return hosts
}
