package call

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/inet"
	"stayline/internal/base/panics"
	"stayline/internal/call/hunt"
	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
)

const (
	// hostPatience is how long a host may leave our INVITE without any response when there is somewhere else to try.
	hostPatience = 4 * time.Second
	// askAgain is when a lookup without an answer is taken for lost.
	askAgain = time.Second
	// deflection is the reason (RFC 5806) for a callee's own forward.
	deflection = "deflection"
)

// dialler rings the targets of a hunt for one waiting leg, and connects it to the first that answers. The methods that
// every step calls do nothing for a call without one.
type dialler struct {
	hunt.Tree
	For  LegID `cbor:"1,keyasint"`
	Hops int   `cbor:"3,keyasint"`
	// Progress is the status, 180 or 183, that the waiting caller should have.
	Progress int `cbor:"4,keyasint,omitempty"`
	// Diversions, Signed and Location are what the caller's INVITE brought.
	Diversions []string `cbor:"5,keyasint,omitempty"`
	Signed     *signed  `cbor:"6,keyasint,omitempty"`
	Location   location `cbor:"7,keyasint,omitzero"`
	// Since is when the hunt began.
	Since time.Time `cbor:"8,keyasint,omitzero"`

	// Widened says that a callee has refused the caller's codecs.
	Widened  bool     `cbor:"150,keyasint,omitempty" level:"2"`
	Sleepers sleepers `cbor:"160,keyasint,omitempty" level:"2"`
	// Refusal is the weightiest so far, if that came with a reason.
	Refusal *refusal `cbor:"256,keyasint,omitempty" level:"4"`

	signatures map[LegID]*signature
	stalls     []*stall
	// rang says that a callee has sent 180, which a later 183 does not take back (RFC 3960 §3.2).
	rang bool
	// hasRefusal says that a callee has refused, which the caller is to learn if nobody else answers.
	hasRefusal bool
	// doubtsCaller says that nobody else is rung while the caller is asked whether it still waits.
	doubtsCaller bool
	// outlasted stays set afterwards. Some phones accept the question although they have hung up, so no carrier is called for it.
	outlasted bool
}

func (s *step) startHunt(waiting *leg.Leg, target routing.Target, hops int, diversions []string) {
	s.Hunt = &dialler{For: waiting.ID, Hops: hops, Diversions: diversions, Since: s.Now}
	s.Hunt.Start(huntLegs{s}.world(), target)
}

func (d *dialler) branchOf(l *leg.Leg) *hunt.Branch { return d.Branches[l.Place.Branch] }

func (d *dialler) settle(s *step) {
	if d != nil && d.GatherOver(s.Now) && !s.Admitted {
		s.Note(leg.Admission)
	}
	d.keepVigil(s)
	d.watchStalls(s)
	d.wake(s)
	for rounds := panics.Rounds(0); s.Hunt != nil; rounds.Next() { // A transfer that fails, or a script, may start another.
		failure, over := s.Hunt.Advance(huntLegs{s}.world())
		if !over {
			if branch, found := s.Hunt.Scripted(huntLegs{s}); found && s.Hunt.answerBy(s, branch) {
				continue
			}
			return
		}
		refusal := s.Hunt.Refusal
		switch s.Hunt = nil; {
		case s.Transfer != nil:
			transfers{s}.failed(failure)
		case s.Script != nil:
			s.callbackFailed(failure)
			s.failScript(failure)
		default:
			s.Reason = refusal.reasonFor(failure)
			s.end(failure, s.Now)
		}
	}
}

// answerBy ends the hunt at a branch that the cluster itself answers, or else fails that. It reports false if it must wait.
func (d *dialler) answerBy(s *step, branch int) bool {
	waiting, b := s.leg(d.For), d.Branches[branch]
	switch {
	case s.offering(), s.Script.bars(s.Directory, b.Target), s.Transfer == nil && b.Reason == deflection && isForItsDialler(b.Target):
		b.Fail(routing.NotFound, false)
		return true
	case s.circlesBack(b.Target):
		b.Fail(routing.Busy, false)
		return true
	case transfers{s}.inDoubt(s.Now):
		return false
	}
	if b.Target.NeedsPrompts() {
		switch pairing.MatchPlayer(waiting, s.Now, s.Now.Add(JoinTime)) {
		case pairing.Matching:
			return false
		case pairing.Unmatchable:
			b.Fail(routing.Incompatible, false)
			return true
		}
	}
	target := b.Target
	for _, earlier := range d.Path(branch) {
		if target.Number == "" && earlier.Target.Tenant == target.Tenant {
			target.Number, target.Label = earlier.Target.Number, earlier.Target.Label
		}
	}
	d.arrive(s, branch)
	s.endHunt(false)
	s.startScript(waiting, s.programFor(target, waiting.Party), target, d)
	s.settleScript()
	return true
}

// arrive notes the way by which the call has come to the branch that takes it. The others leave no trace.
func (d *dialler) arrive(s *step, branch int) {
	d.learnWayOut(s, branch)
	for _, b := range d.Path(branch) {
		s.Recorders.reached(s.Directory, &b.Target)
	}
}

// isForItsDialler reports whether a target does something on behalf of the phone that calls it. No callee can ask for that.
func isForItsDialler(target routing.Target) bool {
	return target.Kind == routing.Slot || target.Kind == routing.Parking || target.Kind == routing.Supervised
}

func (d *dialler) resolved(s *step, e Resolved) {
	if d == nil {
		return
	}
	for _, b := range d.Branches {
		if !b.Looking || b.Target.Kind != routing.URI {
			continue
		}
		if transport := e.Host.Transport; hostOf(b.Target.Name) == e.Host {
			var flows []sip.Flow
			for _, remote := range e.Remotes {
				if home := s.env.homeFor(transport, remote.Addr()); inet.SameFamily(home.Addr(), remote.Addr()) {
					flows = append(flows, sip.Flow{Transport: transport, Local: home, Remote: remote})
				}
			}
			b.Found(flows...)
		}
	}
}

// hostOf returns the host of a provisioned URI.
func hostOf(text string) sip.Host {
	var uri sipgo.Uri
	_ = sip.ParseURI(text, &uri) // The directory has checked it.
	transport := sip.ParseTransport(uri.UriParams.GetOr("transport", ""))
	if uri.IsEncrypted() {
		transport = sip.TLS
	}
	return sip.HostAt(uri.Host, uri.Port, transport)
}

func (d *dialler) located(s *step, e Located) {
	if d == nil {
		return
	}
	d.ringWoken(s, e)
	for i, b := range d.Branches {
		if !b.Looking || b.Target.Kind != routing.Phone || e.Phone != (Phone{Tenant: b.Target.Tenant, Extension: b.Target.Name}) {
			continue
		}
		if path.AllUnknown(s.View, e.Contacts) && b.LookOnceMore() {
			continue // Its server may be so new that this one has yet to hear of it.
		}
		if b.Found(); e.Err != nil {
			b.Fail(routing.Unavailable, true)
		}
		for _, contact := range e.Contacts {
			d.dialPhone(s, i, e.Phone, contact)
		}
		d.Sleepers.noteAwake(e)
	}
}

func (d *dialler) dialPhone(s *step, branch int, phone Phone, contact registrar.Contact) {
	// A device rings once however many groups lead to it, and a group does not ring the caller's own phone.
	if s.findLeg(func(l *leg.Leg) bool {
		return l.Phone() == phone && (l.Calling() && l.Path.Device == contact.Device || d.Branches[branch].Grouped && l.ID == d.For)
	}) != nil || d.mustWake(s, branch, phone, contact) {
		return
	}
	if way, found := path.ToPhone(s.View, s.Home, contact); found {
		huntLegs{s}.ringDevice(branch, phone, contact.URI, way)
	}
}

func (s huntLegs) ringDevice(branch int, phone Phone, uri string, way path.Path) {
	if s.legsSoFar() >= maxLegs {
		return
	}
	tenant, _ := s.Directory.Tenant(phone.Tenant)
	l := s.add(branch, routing.Party{Tenant: phone.Tenant, Extension: phone.Extension}, way)
	if l.Target, l.Remote = uri, "<"+sip.URI(phone.Extension, tenant.Domain)+">"; way.Guessed {
		l.Life.Reroute()
	}
}

// prepareInvites fixes the first INVITE of each leg that has its anchor. Nobody is rung for an end that is missing.
func (d *dialler) prepareInvites(s *step) {
	if d == nil || (transfers{s}).inDoubt(s.Now) {
		return
	}
	d.askSignatures(s)
	waiting := s.leg(d.For)
	if d.doubtsCaller = d.doubtsCaller && waiting.AskedIfWaiting() && !s.outlastsOutages(); d.doubtsCaller {
		return
	}
	billed := func(l *leg.Leg) bool {
		return l.State == leg.Preparing && l.Trunk != "" && !l.Party.Feature && !l.Place.Emergency
	}
	if d.outlasted && awaitsAnswer(waiting) && !s.outlastsOutages() && s.findLeg(billed) != nil {
		s.end(routing.ServerLost, s.Now)
		return
	}
	if s.learnsCodecs(waiting) {
		return
	}
	unready := func(l *leg.Leg) bool { return l.State == leg.Preparing && !l.Audio.Anchor.IsValid() }
	if !waiting.Audio.Anchor.IsValid() || waiting.Life.Missing() || d.Gathering() && (d.Looking() || s.findLeg(unready) != nil) {
		return
	}
	for _, l := range s.Legs {
		if l.State != leg.Preparing || unready(l) || d.signatures[l.ID].awaited() || s.Verifying.holdsUp(s, l) {
			continue
		}
		out := &leg.Outgoing{Fields: d.present(&s.Turn, l, waiting, d.caller(s)), Hops: d.Hops, Widened: d.Widened, Narrow: s.offering() && waiting.Deaf()}
		if d.branchOf(l).Target.Emergency {
			out.Location = d.Location.at(l, "").Document
		}
		out.Recordable = !d.branchOf(l).Target.Emergency && s.Recorders.ahead(s.Directory, d).mayRecord(s.Directory, waiting, l)
		if s.TrunkOf(l).CallsPerSecond > 0 {
			l.Place.Second = s.Now.Unix()
		}
		out.Prepare(s.On(l), waiting)
		d.awaitCallBack(s, l)
		d.Gathered()
	}
}

// releaseInvites sends the prepared INVITEs, unless the save must first tell how many calls there are.
func (d *dialler) releaseInvites(s *step) {
	for _, l := range s.Legs {
		if !l.Out.Unsent() || s.limits.counting {
			continue
		}
		l.Place.Counted = true
		l.Out.Release(s.On(l))
		d.Inviting(l.Place.Branch)
		d.watch(s, l)
	}
}

// watch sets how long the host of an INVITE that has just left may stay silent.
func (d *dialler) watch(s *step, l *leg.Leg) {
	b := d.branchOf(l)
	if b.Target.Emergency {
		l.Place.Vigil = startVigil(s.Now)
	}
	early := b.Target.Emergency && s.TrunkMoves(l.Trunk)
	if early {
		b.Forget(l.Trunk, l.Path.Flow)
	}
	switch {
	case early || d.isPoorHost(s, l):
		l.Out.Limit(s.On(l), hostPatience)
	case b.Target.Emergency || !d.holdsUpOthers(s, l):
	case l.IsPhone():
		l.Out.Limit(s.On(l), leg.PhonePatience)
	default:
		l.Out.Limit(s.On(l), hostPatience)
	}
}

// isPoorHost reports whether another host is still to be tried, or the leg's own seems to be down.
func (d *dialler) isPoorHost(s *step, l *leg.Leg) bool {
	b := d.branchOf(l)
	return b.HasMore() || b.LastResort && !slices.Contains(s.Trunks.Flows(l.Trunk), l.Path.Flow)
}

// bearsWith gives a silent leg another moment, and reports true, if the caller would gain nothing were it given up now.
func (d *dialler) bearsWith(s *step, l *leg.Leg) bool {
	if d.branchOf(l).Target.Emergency || d.isPoorHost(s, l) || d.HasSequel(s.Directory, l.Place.Branch) || d.hasRefusal && s.findLeg(isProceeding) == nil {
		return false
	}
	l.Out.GiveUp = s.Now.Add(askAgain)
	return true
}

// holdsUpOthers reports whether a leg that gives no response could keep the caller from another target, or from another's
// refusal. One that is the caller's only hope gets all of its transaction's time.
func (d *dialler) holdsUpOthers(s *step, l *leg.Leg) bool {
	return d.HasSequel(s.Directory, l.Place.Branch) || s.findLeg(func(other *leg.Leg) bool { return other != l && other.Calling() }) != nil
}

// passEarlyMedia lets the caller hear a callee if no other rings, and reports whether it did. An emergency service's host
// counts only once it has said so, and beside it nobody else does.
func (d *dialler) passEarlyMedia(s *step, l *leg.Leg) bool {
	rival := s.findLeg(func(other *leg.Leg) bool {
		return other != l && other.Calling() && (other.Place.Vigil.Rang || !other.Place.Emergency && !l.Place.Emergency)
	})
	if rival != nil || s.Transfer != nil || s.offering() || !pairing.MayHearEarly(s.leg(d.For), l) {
		return false
	}
	s.Pair[1] = l.ID
	return true
}

// hearsEarlyMedia reports whether the waiting leg has a callee's.
func (c *call) hearsEarlyMedia() bool {
	l := c.leg(c.Pair[1])
	return l != nil && l.Calling()
}

func (d *dialler) progressed(s *step, l *leg.Leg, p leg.Progress) {
	noteRinging(&l.Place.Vigil, s.Now)
	s.Begun = true
	s.calledBack()
	d.endStalls(s, l)
	d.rang = d.rang || p.Status == sipgo.StatusRinging
	// The 200 need not repeat a reliable answer. Only the next RSeq gets a PRACK.
	switch s.NoteIf(p.Reliable, leg.Agreed); {
	case s.Transfer != nil:
	case p.EarlyMedia && d.passEarlyMedia(s, l):
		if d.Progress = sipgo.StatusSessionInProgress; p.Status == sipgo.StatusRinging {
			d.Progress = p.Status
		}
	case s.hearsService() && !l.Place.Emergency:
	case p.EarlyMedia || p.Status != sipgo.StatusSessionInProgress:
		d.Progress = sipgo.StatusRinging
	}
}

func (d *dialler) refused(s *step, l *leg.Leg, res *sipgo.Response) {
	b := d.branchOf(l)
	l.Place.Refusal = res.StatusCode
	if followed := d.followRedirection(s, l, res); d.takeSignature(l, res) || followed {
		d.failed(s, l, routing.Unavailable, true)
		return
	}
	d.hasRefusal = true
	shed := routing.ShedNothing
	if b.Target.Emergency {
		shed = d.Location.at(l, provisionedLocation(s.Directory, d.caller(s))).shedFor(res.StatusCode)
	}
	if routing.FromStatus(res.StatusCode) == routing.Incompatible && d.offerMore(s, l) {
		return
	}
	if res.IsRedirection() && b.Target.Intercom {
		d.failed(s, l, routing.Unreachable, false)
		return
	}
	if contacts := sip.Contacts(&res.MessageData); res.IsRedirection() && (l.IsPhone() || l.Party.Feature) && !b.Grouped && len(contacts) > 0 {
		// Only the user counts, so that a phone's forward is routed and barred like its own calls.
		d.Divert(huntLegs{s}.world(), l.Place.Branch, routing.Dial(s.Directory, l.Party.Tenant, sip.User(contacts[0].Address)), deflection)
		return
	}
	if l.LeftUDP() && l.Out.Location != nil {
		d.retrySmaller(l) // The host may take the trunk's calls only over UDP.
	}
	if shed != routing.ShedNothing {
		b.Retry(hunt.Attempt{Trunk: l.Trunk, Flow: l.Path.Flow, Shed: shed})
	}
	failure := d.noteRefusal(l, res)
	pinned := func(f sip.Flow) bool { return f.Local == l.Path.Flow.Local }
	if res.StatusCode == sipgo.StatusForbidden && l.Trunk != "" && !slices.ContainsFunc(s.Trunks.Flows(l.Trunk), pinned) {
		failure = routing.Unavailable // The trunk moved meanwhile: the carrier refused our old address, not the call.
		b.Forget(l.Trunk, l.Path.Flow)
	}
	if !routing.FailsOver(res.StatusCode) {
		d.refusedBeside(s, l)
	}
	d.failed(s, l, failure, routing.FailsOver(res.StatusCode))
	if l.IsPhone() && (res.StatusCode == sipgo.StatusGlobalBusyEverywhere || res.StatusCode == sipgo.StatusGlobalDecline) {
		huntLegs{s}.Cancel(l.Place.Branch) // Its user speaks for the extension's other devices too (RFC 3261 §16.7).
	}
}

// failed notes that a leg which we were calling will not answer. An emergency call goes on whatever the reason.
func (d *dialler) failed(s *step, l *leg.Leg, failure routing.Failure, failOver bool) {
	b := d.branchOf(l)
	b.Fail(failure, failOver || b.Target.Emergency)
	if s.Pair[1] == l.ID && s.findLeg(func(other *leg.Leg) bool { return other != l && other.Calling() }) != nil {
		d.Progress = sipgo.StatusRinging // Its early media ends, and others ring on.
	}
	s.leave(l)
}

func (d *dialler) won(s *step, winner *leg.Leg) {
	winner.Place.Emergency = d.branchOf(winner).Target.Emergency // The last release did not mark the legs that it rang.
	s.limitLength(winner)
	d.close(s, winner)
}

// close ends the hunt at the leg that has taken the call.
func (d *dialler) close(s *step, winner *leg.Leg) {
	d.arrive(s, winner.Place.Branch)
	switch {
	case s.offering():
		d.closeOffer(s, winner)
	case s.Placing != nil:
		s.placerAnswered(winner)
	default:
		d.connect(s, winner)
	}
}

// connect puts the waiting leg through to the winner.
func (d *dialler) connect(s *step, winner *leg.Leg) {
	s.learnCaller(winner, s.leg(d.For))
	s.endHunt(true)
	winner.Place.Branch = 0
	if s.Transfer == nil {
		s.connect(s.leg(d.For), winner)
		s.endScriptAt(s.cause())
		return
	}
	s.Transfer.Answered(winner.ID, s.Now)
}

// endHunt cancels the legs that still ring. Their phones show no missed call if somebody else has taken it.
func (s *step) endHunt(taken bool) {
	for _, l := range s.Legs {
		if l.Calling() {
			if l.Out != nil {
				l.Out.Elsewhere = taken
			}
			s.leave(l)
		}
	}
	s.Hunt = nil
	s.Note(leg.LegsChanged)
}

// caller returns the waiting party, as it is to be shown.
func (d *dialler) caller(s *step) routing.Party { return s.asCaller(s.leg(d.For)) }

// huntLegs is the call as its hunt sees it. It implements hunt.Legs.
type huntLegs struct{ *step }

func (s huntLegs) world() hunt.World { return hunt.World{Now: s.Now, Directory: s.Directory, Legs: s} }

func (s huntLegs) add(branch int, party routing.Party, way path.Path) *leg.Leg {
	l := s.addLeg(leg.Preparing, party, way)
	l.Place.Branch, l.Ours, l.CallID = branch, true, s.NewCallID()
	s.occupyHosted(l)
	if s.occupy(l, party.Tenant, party.Number); s.offering() {
		s.occupy(l, s.Script.Target.Tenant, s.Hunt.agentOf(l))
	}
	return l
}

func (s huntLegs) Ringing(branch int) bool {
	return s.findLeg(func(l *leg.Leg) bool { return l.Calling() && l.Place.Branch == branch && !l.Place.Vigil.Overdue }) != nil ||
		slices.ContainsFunc(s.Hunt.Sleepers, awaitedOn(branch))
}

func (s huntLegs) Overdue(branch int) bool {
	return s.findLeg(func(l *leg.Leg) bool { return l.Calling() && l.Place.Branch == branch && l.Place.Vigil.Overdue }) != nil
}

func (s huntLegs) Rang(branch int) bool {
	return s.findLeg(func(l *leg.Leg) bool { return l.Calling() && l.Place.Branch == branch && l.Place.Vigil.Rang }) != nil
}

func (s huntLegs) Responded(branch int) bool {
	return s.findLeg(func(l *leg.Leg) bool {
		return l.Calling() && l.Place.Branch == branch && l.Out != nil && l.Out.Proceeding
	}) != nil
}

func (s huntLegs) Lingering(branch int) bool {
	return s.findLeg(func(l *leg.Leg) bool { return l.Place.Branch == branch && l.Out != nil && l.Out.ViaGone }) != nil
}

func (s huntLegs) Cancel(branch int) {
	s.Hunt.Sleepers = slices.DeleteFunc(s.Hunt.Sleepers, awaitedOn(branch))
	for _, l := range s.Legs {
		if l.Calling() && l.Place.Branch == branch {
			s.leave(l)
		}
	}
}

func (s huntLegs) Dial(branch int, attempt hunt.Attempt) {
	b, flow := s.Hunt.Branches[branch], attempt.Flow
	if s.legsSoFar() >= maxLegs && !exemptFromLoops(b) {
		return
	}
	if !exemptFromLoops(b) && !b.Target.Feature && s.keepsReturning() {
		b.Fail(routing.Loop, false)
		return
	}
	l := s.add(branch, routing.Party{Tenant: b.Target.Tenant, Number: b.Target.Name, Feature: b.Target.Feature}, path.Path{Flow: flow})
	l.Place.Emergency, l.Place.Shed = b.Target.Emergency, attempt.Shed
	var host string
	if b.Target.Kind == routing.URI {
		host = hostOf(b.Target.Name).Name
		l.Target, l.Remote = b.Target.Name, "<"+b.Target.Name+">"
	} else {
		trunk, _ := s.Directory.Trunk(attempt.Trunk)
		number, domain := routing.ForTrunk(trunk, b.Target.Name), cmp.Or(trunk.Domain, trunk.Host)
		l.Trunk, l.Target, l.Remote, host = trunk.Name, sip.URI(trunk.Prefix+number, domain), "<"+sip.URI(number, domain)+">", trunk.Host
	}
	if flow.Transport.Reliable() {
		l.Path.Dial = sip.WithoutPort(host)
	}
}

func (s huntLegs) Look(target routing.Target) {
	if target.Kind == routing.Phone {
		s.Locate(Phone{Tenant: target.Tenant, Extension: target.Name})
		return
	}
	s.Hosts = append(s.Hosts, hostOf(target.Name))
}

// Flows takes an emergency call from this server if the trunk's own address is gone.
func (s huntLegs) Flows(trunk string, emergency bool) []sip.Flow {
	if !emergency && s.isDisabled(trunk) {
		return nil
	}
	if !emergency {
		return path.Reachable(s.View, s.Trunks.Flows(trunk))
	}
	flows := s.Trunks.AllFlows(trunk)
	for i, flow := range flows {
		if !s.View.Reachable(flow.Local.Addr()) {
			flows[i].Local = netip.AddrPortFrom(s.Home.For(flow.Remote.Addr()).Addr(), flow.Local.Port())
		}
	}
	return flows
}

func (s huntLegs) AllFlows(trunk string) (flows []sip.Flow, moving bool) {
	if s.isDisabled(trunk) { // An emergency call has had its turn there.
		return nil, false
	}
	if s.TrunkMoves(trunk) {
		return nil, true
	}
	return path.Reachable(s.View, s.Trunks.AllFlows(trunk)), false
}

func (s huntLegs) Reached(target *routing.Target) {
	caller := s.Hunt.caller(s.step)
	if target.Number != "" && target.Tenant != "" && target.Tenant != s.Record.Tenant {
		s.Record.Reach(reached(s.Directory, caller, *target, s.Now))
	}
	if target.Share(s.Rand); target.Emergency {
		s.raise(newAlarm(s.Directory, s.Record.ID, caller, *target, s.Now))
		lateness := func(trunk string) int { // Those that seem to be down come late, and those that are disabled last.
			if s.isDisabled(trunk) {
				return 2
			}
			return 1 - min(len(s.Trunks.Flows(trunk)), 1)
		}
		target.Trunks = slices.SortedStableFunc(slices.Values(target.Trunks), func(x, y string) int { return cmp.Compare(lateness(x), lateness(y)) })
	} else if slices.ContainsFunc(target.Trunks, s.isDisabled) { // The hunt would give up a slow or busy trunk for one that takes nothing.
		if inService := slices.DeleteFunc(slices.Clone(target.Trunks), s.isDisabled); len(inService) > 0 {
			target.Trunks = inService
		}
	}
}
