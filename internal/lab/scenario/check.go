package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"stayline/internal/lab/router"
)

// The largest scenario that the lab's address plan and numbering hold.
const (
	MaxServers = 200
	MaxPhones  = 2_000_000
	MaxTrunks  = 600
	maxSeconds = 7 * 24 * 3600
)

// checker keeps the first mistake.
type checker struct{ field, cause string }

func (c *checker) require(ok bool, field, format string, args ...any) {
	if !ok && c.cause == "" {
		c.field, c.cause = field, fmt.Sprintf(format, args...)
	}
}

func within[T ~int | ~float64](c *checker, field string, value, low, high T) {
	c.require(value >= low && value <= high, field, "is %v, and must be from %v to %v", value, low, high)
}

func oneOf[T comparable](c *checker, field string, value T, allowed ...T) {
	c.require(slices.Contains(allowed, value), field, "is \"%v\", and must be one of %v", value, allowed)
}

func ordered[T ~float64](c *checker, field string, r Range[T], low, high T) {
	c.require(len(r) == 2 && low <= r[0] && r[0] <= r[1] && r[1] <= high, field, "must be [a, b] with %v <= a <= b <= %v", low, high)
}

func (c *checker) shares(prefix string, shares map[string]float64) {
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		within(c, prefix+name, shares[name], 0, 1)
	}
}

func (c *checker) whole(field string, shares map[string]float64) {
	c.shares(field+".", shares)
	var sum float64
	for _, share := range shares {
		sum += share
	}
	c.require(math.Abs(sum-1) <= 0.011, field, "adds up to %.3g, and must add up to 1", sum)
}

func (c *checker) skew(field string, s Skew) {
	within(c, field+".top_share", s.TopShare, 0, 1)
	within(c, field+".zipf", s.Zipf, 0, 10)
}

// check returns the first field that is wrong, and why.
func (s *Scenario) check() (field, cause string) {
	c := &checker{}
	c.require(s.Name != "", "name", "is missing")
	within(c, "warmup_s", s.Warmup, 1, maxSeconds)
	within(c, "run_s", s.Run, 1, maxSeconds)
	within(c, "settle_s", s.Settle, 1, maxSeconds)
	s.checkCluster(c)
	s.checkPopulation(c)
	s.checkCalls(c)
	for i, burst := range s.Bursts {
		at := fmt.Sprintf("bursts[%d].", i)
		oneOf(c, at+"kind", burst.Kind, Hangups, Holds, Transfers, CallsToBusiestNumber, PowerCycle)
		within(c, at+"at_s", burst.At, 0, s.Run)
		within(c, at+"share", burst.Share, 0, 1)
		within(c, at+"over_s", burst.Over, 0, s.Run)
		within(c, at+"off_s", burst.Off, 0, s.Run)
		c.require(burst.Kind != CallsToBusiestNumber || s.Numbers > 0 && s.Trunks > 0, at+"kind", "needs numbers and trunks")
	}
	for i := range s.Faults {
		s.checkFault(c, i)
	}
	c.figures("pass", s.Pass, PassFigures)
	c.figures("goal", s.Goal, GoalFigures)
	return c.field, c.cause
}

func (c *checker) figures(field string, limits map[Figure]float64, known []Figure) {
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		at := field + "." + string(name)
		c.require(slices.Contains(known, name), at, "is an unknown field; %s takes %v", field, known)
		within(c, at, limits[name], 0, 1e12)
		always := name == WrongBills || name == MissingReinvites || name == NeedlessReinvites
		c.require(!always || limits[name] == 0, at, "is always 0")
	}
}

func (s *Scenario) checkCluster(c *checker) {
	within(c, "servers", s.Servers, 1, MaxServers)
	c.skew("server_skew", s.ServerSkew)
	oneOf(c, "store_members", s.StoreMembers, 1, 3, 5)
	oneOf(c, "store_placement", s.StorePlacement, Shared, Separate)
	c.require(s.StorePlacement == Separate || s.StoreMembers <= s.Servers, "store_members",
		"is %d, but shared members need as many servers, and there are %d", s.StoreMembers, s.Servers)
	oneOf(c, "addresses", s.Addresses, Floating, Fixed, BGP)
	oneOf(c, "network.router", s.Network.Router, router.BIRD, router.FRR)
	within(c, "lease_ms", s.Lease, 10, 3000)
	within(c, "max_calls", s.MaxCalls, 1, MaxPhones)
	within(c, "network.sites", s.Network.Sites, 1, max(1, s.Servers))
	within(c, "network.cluster_rtt_ms", s.Network.ClusterRTT, 0, 10_000)
	within(c, "network.cluster_loss", s.Network.ClusterLoss, 0, 1)
	within(c, "network.cluster_jitter_ms", s.Network.ClusterJitter, 0, 10_000)
	within(c, "network.tiebreaker_rtt_ms", s.Network.TiebreakerRTT, 0, 10_000)
	c.require(s.Network.TiebreakerRTT == 0 || s.StoreMembers > 1, "network.tiebreaker_rtt_ms", "needs 3 or 5 store_members")
	within(c, "network.racks", s.Network.Racks, 0, s.Servers)
	ordered(c, "network.endpoint_rtt_ms", s.Network.EndpointRTT, 0, 10_000)
	within(c, "network.endpoint_loss", s.Network.EndpointLoss, 0, 1)
	within(c, "network.address_move_ms", s.Network.AddressMove, 0, 120_000)
}

func (s *Scenario) checkPopulation(c *checker) {
	within(c, "phones", s.Phones, 1, MaxPhones)
	within(c, "tenants", s.Tenants, 1, s.Phones)
	within(c, "numbers", s.Numbers, 0, MaxPhones)
	within(c, "trunks", s.Trunks, 0, MaxTrunks)
	within(c, "single_registration_trunks", s.SingleRegistrationTrunks, 0, s.Trunks)
	s.checkQueues(c)
	c.skew("tenant_skew", s.TenantSkew)
	c.skew("tenant_call_skew", s.TenantCallSkew)
	c.skew("number_skew", s.NumberSkew)
	c.skew("trunk_skew", s.TrunkSkew)
	within(c, "register_interval_s.nat_udp", s.RegisterInterval.NATUDP, 1, maxSeconds)
	within(c, "register_interval_s.other", s.RegisterInterval.Other, 1, maxSeconds)
	within(c, "nat_timeout_s", s.NATTimeout, 1, maxSeconds)
	within(c, "keepalive_s", s.Keepalive, 0, maxSeconds)
	within(c, "trunk_register_interval_s", s.TrunkRegisterInterval, 1, maxSeconds)
	within(c, "trunk_reinvites_per_s", s.TrunkReinvitesPerSecond, 0, 1_000_000)
	oneOf(c, "trunk_second_register", s.TrunkSecondRegister, Replace, Refuse)
	c.whole("transports", map[string]float64{"udp": s.Transports.UDP, "tcp": s.Transports.TCP, "tls": s.Transports.TLS, "wss": s.Transports.WSS})
	c.shares("", map[string]float64{"nat_share": s.NATShare, "second_flow_share": s.SecondFlowShare, "srtp_share": s.SRTPShare, "recorded_share": s.RecordedShare, "ipv6_share": s.IPv6Share})
	q := s.Quirks
	c.shares("quirks.", map[string]float64{
		"strict_source": q.StrictSource, "follows_any_source": q.FollowsAnySource, "slow_reinvite": q.SlowReinvite,
		"silence_suppression": q.SilenceSuppression, "late_offer": q.LateOffer, "near_wrap": q.NearWrap,
		"obeys_stale_cseq": q.ObeysStaleCSeq, "outbound_proxy_only": q.OutboundProxyOnly, "no_replaces": q.NoReplaces,
		"ignores_options": q.IgnoresOptions, "rtcp": q.RTCP, "session_timer": q.SessionTimer,
		"reliable_provisional": q.ReliableProvisional, "nat_rebinds": q.NATRebinds, "challenges": q.Challenges,
		"slow_reconnect": q.SlowReconnect, "large_messages": q.LargeMessages,
	})
}

func (s *Scenario) checkCalls(c *checker) {
	within(c, "concurrent_calls", s.ConcurrentCalls, 0, MaxPhones)
	within(c, "audio_sample", s.AudioSample, 0, 1)
	within(c, "answer_ratio", s.AnswerRatio, 0.01, 1)
	ordered(c, "ring_s", s.Ring, 0, maxSeconds)
	ordered(c, "patience_s", s.Patience, 0.1, maxSeconds)
	oneOf(c, "call_length.distribution", s.CallLength.Distribution, "lognormal")
	within(c, "call_length.median_s", s.CallLength.Median, 0.01, maxSeconds)
	within(c, "call_length.sigma", s.CallLength.Sigma, 0, 5)
	within(c, "call_length.max_s", s.CallLength.Max, 0.01, maxSeconds)
	within(c, "actions_per_call_minute.hold", s.Actions.Hold, 0, 600)
	within(c, "actions_per_call_minute.blind_transfer", s.Actions.BlindTransfer, 0, 600)
	within(c, "actions_per_call_minute.attended_transfer", s.Actions.AttendedTransfer, 0, 600)
	within(c, "actions_per_call_minute.dtmf", s.Actions.DTMF, 0, 600)
	within(c, "actions_per_call_minute.refresh", s.Actions.Refresh, 0, 600)
	within(c, "actions_per_call_minute.park", s.Actions.Park, 0, 600)
	within(c, "actions_per_call_minute.listen", s.Actions.Listen, 0, 600)
	within(c, "actions_per_call_minute.pause_recording", s.Actions.PauseRecording, 0, 60)
	if s.ConcurrentCalls == 0 {
		return
	}
	mix := s.CallMix
	c.whole("call_mix", map[string]float64{
		"inbound": mix.Inbound, "outbound": mix.Outbound, "internal": mix.Internal, "ring_group": mix.RingGroup, "forwarded": mix.Forwarded,
		"menu": mix.Menu, "queue": mix.Queue, "voicemail": mix.Voicemail, "conference": mix.Conference,
	})
	c.require(s.Trunks > 0 || mix.Inbound+mix.Outbound+mix.RingGroup+mix.Forwarded+mix.Menu+mix.Queue+mix.Voicemail+mix.Conference == 0, "call_mix", "has carrier calls, but there are no trunks")
	c.require(s.Numbers > 0 || mix.Inbound == 0, "call_mix.inbound", "is above 0, but there are no numbers")
}

func (s *Scenario) checkFault(c *checker, i int) {
	fault, at := s.Faults[i], fmt.Sprintf("faults[%d].", i)
	earlier := func(id string) bool {
		return slices.ContainsFunc(s.Faults[:i], func(f Fault) bool { return f.ID == id })
	}
	refer := func(field, id string) {
		found := slices.IndexFunc(s.Faults, func(f Fault) bool { return f.ID == id })
		c.require(found >= 0 && found != i && (s.Faults[found].At < fault.At || found < i && s.Faults[found].At == fault.At),
			at+field, "refers to %q, which is not an earlier fault", id)
	}
	c.require(fault.ID != "", at+"id", "is missing")
	c.require(!earlier(fault.ID), at+"id", "repeats %q", fault.ID)
	within(c, at+"at_s", fault.At, 0, s.Run)
	oneOf(c, at+"kind", fault.Kind, ProcessKill, MachineLoss, Pause, Partition, OneWayPartition, PacketLoss, PairCut, BlockedPort, BusyPrograms,
		AddressRemoval, FirewallFlush, WardenKill, BlockedLog, FrozenDisk, SlowDisk, ClockStep, Drain, Restart)
	oneOf(c, at+"expect", fault.Expect, Survive, SurviveCalls, ExpectDrain, SafetyOnly)
	within(c, at+"count", fault.Count, 0, s.Servers+s.StoreMembers)
	within(c, at+"for_s", fault.For, 0, maxSeconds)
	within(c, at+"for_leases", fault.ForLeases, 0, 1e6)
	c.require(fault.For == 0 || fault.ForLeases == 0, at+"for_leases", "cannot go with for_s")

	if kind, id := fault.Target.Split(); kind == SameAs || kind == AdopterOf {
		refer("target", id)
	} else {
		oneOf(c, at+"target", fault.Target, BusiestServer, BusiestTrunkHolder, BusiestNumberHolder, BusiestQueueHolder, LargestRoomHolder, MostRegistrations,
			StoreLeader, StoreFollower, StoreMajority, StoreLeaderSite, BusiestSite, BusiestRack, Tiebreaker, RandomServer, OldestServer, SameAs+":ID", AdopterOf+":ID")
		c.require(kind != Tiebreaker || s.Network.TiebreakerRTT > 0, at+"target", "needs network.tiebreaker_rtt_ms")
		c.require(kind != BusiestQueueHolder || s.Queues > 0, at+"target", "needs queues")
		c.require(kind != LargestRoomHolder || s.CallMix.Conference > 0, at+"target", "needs call_mix.conference")
		c.require(kind != BusiestTrunkHolder || s.Trunks > 0, at+"target", "needs trunks")
		c.require(kind != BusiestNumberHolder || s.Trunks > 0 && s.Numbers > 0, at+"target", "needs numbers and trunks")
	}
	if fault.WaitFor != "" {
		id, waits := fault.WaitsFor()
		c.require(waits, at+"wait_for", "must be first_move_of:ID")
		refer("wait_for", id)
	}

	// only checks that a field is given to no other kind of fault than those which use it.
	only := func(field string, given bool, kinds ...FaultKind) bool {
		uses := slices.Contains(kinds, fault.Kind)
		c.require(uses || !given, at+field, "is for %v, not for %s", kinds, fault.Kind)
		return uses
	}
	only("whole_machine", fault.WholeMachine, Pause)
	if only("peer", fault.Peer != "", Partition, OneWayPartition, PacketLoss) && fault.Peer != "" {
		oneOf(c, at+"peer", fault.Peer, Cluster, Endpoints, OtherSites)
		c.require(fault.Peer != OtherSites || s.Network.Sites > 1, at+"peer", "needs several sites")
	}
	if only("drop", fault.Drop != "", OneWayPartition) {
		oneOf(c, at+"drop", fault.Drop, Incoming, Outgoing)
	}
	if only("loss", fault.Loss != 0, PacketLoss) {
		within(c, at+"loss", fault.Loss, 0.000001, 1)
	}
	c.require(fault.Kind != PairCut || fault.Count == 2, at+"count", "must be 2")
	if only("port", fault.Port != 0, BlockedPort) {
		c.require(fault.Port != 0, at+"port", "is missing")
	}
	if only("programs", fault.Programs != 0, BusyPrograms) {
		within(c, at+"programs", fault.Programs, 1, 1000)
	}
	if only("sync_ms", fault.Sync != 0, SlowDisk) {
		within(c, at+"sync_ms", fault.Sync, 0.1, 600_000)
	}
	if only("step_s", fault.Step != 0, ClockStep) {
		c.require(math.Abs(float64(fault.Step)) > 0, at+"step_s", "is missing")
	}
	if only("disk", fault.Disk != "", Restart) && fault.Disk != "" {
		oneOf(c, at+"disk", fault.Disk, DiskKept, DiskEmpty, DiskOld)
	}
}
