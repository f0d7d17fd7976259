// Package scenario reads a lab scenario and derives its population of tenants, phones, numbers and trunks.
// docs/reference/lab-scenarios.md describes every field.
package scenario

import (
	"time"

	"stayline/internal/lab/router"
)

// Scenario is one run of the lab.
type Scenario struct {
	Name      string  `yaml:"name"`
	Catches   string  `yaml:"catches,omitempty"`
	Size      string  `yaml:"size,omitempty"`
	Cores     int     `yaml:"cores,omitempty"`
	WallLimit Seconds `yaml:"wall_limit_s,omitempty"`
	Seed      uint64  `yaml:"seed"`
	Warmup    Seconds `yaml:"warmup_s"`
	Run       Seconds `yaml:"run_s"`
	Settle    Seconds `yaml:"settle_s"`

	Servers        int         `yaml:"servers"`
	ServerSkew     Skew        `yaml:"server_skew"`
	StoreMembers   int         `yaml:"store_members"`
	StorePlacement Placement   `yaml:"store_placement"`
	Addresses      AddressMode `yaml:"addresses"`
	Lease          Millis      `yaml:"lease_ms"`
	MaxCalls       int         `yaml:"max_calls"`
	Network        Network     `yaml:"network"`

	Tenants        int  `yaml:"tenants"`
	TenantSkew     Skew `yaml:"tenant_skew"`
	TenantCallSkew Skew `yaml:"tenant_call_skew"`
	Numbers        int  `yaml:"numbers"`
	NumberSkew     Skew `yaml:"number_skew"`

	Phones           int              `yaml:"phones"`
	RegisterInterval RegisterInterval `yaml:"register_interval_s"`
	NATShare         float64          `yaml:"nat_share"`
	NATTimeout       Seconds          `yaml:"nat_timeout_s"`
	Keepalive        Seconds          `yaml:"keepalive_s"`
	Transports       Transports       `yaml:"transports"`
	SecondFlowShare  float64          `yaml:"second_flow_share"`
	IPv6Share        float64          `yaml:"ipv6_share"`
	SRTPShare        float64          `yaml:"srtp_share"`
	// RecordedShare is that of the phones whose calls are all recorded.
	RecordedShare float64 `yaml:"recorded_share,omitempty"`

	Trunks                   int            `yaml:"trunks"`
	TrunkSkew                Skew           `yaml:"trunk_skew"`
	SingleRegistrationTrunks int            `yaml:"single_registration_trunks"`
	TrunkRegisterInterval    Seconds        `yaml:"trunk_register_interval_s"`
	TrunkSecondRegister      SecondRegister `yaml:"trunk_second_register"`
	TrunkReinvitesPerSecond  int            `yaml:"trunk_reinvites_per_s"` // 0 is no limit.

	// Agents are phones beside the others, which take only the calls of Queues.
	Agents    int  `yaml:"agents,omitempty"`
	Queues    int  `yaml:"queues,omitempty"`
	QueueSkew Skew `yaml:"queue_skew,omitempty"`

	ConcurrentCalls int `yaml:"concurrent_calls"`
	// AudioSample, unless zero, is the share of calls with audio among those that have no end on the first server.
	AudioSample float64        `yaml:"audio_sample,omitempty"`
	AnswerRatio float64        `yaml:"answer_ratio"`
	Ring        Range[Seconds] `yaml:"ring_s"`
	CallLength  CallLength     `yaml:"call_length"`
	Patience    Range[Seconds] `yaml:"patience_s"`
	CallMix     CallMix        `yaml:"call_mix"`
	Actions     Actions        `yaml:"actions_per_call_minute"`
	Quirks      QuirkShares    `yaml:"quirks"`

	Bursts []Burst            `yaml:"bursts,omitempty"`
	Faults []Fault            `yaml:"faults,omitempty"`
	Pass   map[Figure]float64 `yaml:"pass,omitempty"`
	Goal   map[Figure]float64 `yaml:"goal,omitempty"`
}

// Length is the time from the start of the warm-up to the end of settling.
func (s *Scenario) Length() time.Duration { return (s.Warmup + s.Run + s.Settle).Duration() }

// Placement says where the store's members run.
type Placement string

// The values of Placement.
const (
	Shared   Placement = "shared"
	Separate Placement = "separate"
)

// AddressMode says whether service addresses move.
type AddressMode string

// The values of AddressMode.
const (
	Floating AddressMode = "floating"
	Fixed    AddressMode = "fixed"
	BGP      AddressMode = "bgp" // Floating, by routes in place of ARP.
)

// SecondRegister is what a single-registration carrier does with a second contact.
type SecondRegister string

// The values of SecondRegister.
const (
	Replace SecondRegister = "replace"
	Refuse  SecondRegister = "refuse"
)

// Network describes the paths between nodes, and between nodes and endpoints.
type Network struct {
	Sites      int    `yaml:"sites"`
	ClusterRTT Millis `yaml:"cluster_rtt_ms"`
	// ClusterLoss and ClusterJitter apply between sites, each way.
	ClusterLoss   float64 `yaml:"cluster_loss,omitempty"`
	ClusterJitter Millis  `yaml:"cluster_jitter_ms,omitempty"`
	// TiebreakerRTT, unless zero, puts one member alone at a further place, this far from every site.
	TiebreakerRTT Millis        `yaml:"tiebreaker_rtt_ms,omitempty"`
	Routed        bool          `yaml:"routed,omitempty"` // Each site has subnets of its own.
	Racks         int           `yaml:"racks,omitempty"`  // In each site.
	EndpointRTT   Range[Millis] `yaml:"endpoint_rtt_ms"`
	EndpointLoss  float64       `yaml:"endpoint_loss"`
	AddressMove   Millis        `yaml:"address_move_ms"`
	Firewall      bool          `yaml:"firewall,omitempty"`
	Router        router.Kind   `yaml:"router,omitempty"` // For BGP.
}

// RegisterInterval is the expiry that phones ask for.
type RegisterInterval struct {
	NATUDP Seconds `yaml:"nat_udp"`
	Other  Seconds `yaml:"other"`
}

// Transports are shares of phones.
type Transports struct {
	UDP float64 `yaml:"udp"`
	TCP float64 `yaml:"tcp"`
	TLS float64 `yaml:"tls"`
	WSS float64 `yaml:"wss"`
}

// CallLength is the distribution of answered calls' lengths.
type CallLength struct {
	Distribution string  `yaml:"distribution"`
	Median       Seconds `yaml:"median_s"`
	Sigma        float64 `yaml:"sigma"`
	Max          Seconds `yaml:"max_s"`
}

// CallMix are shares of new calls.
type CallMix struct {
	Inbound   float64 `yaml:"inbound"`
	Outbound  float64 `yaml:"outbound"`
	Internal  float64 `yaml:"internal"`
	RingGroup float64 `yaml:"ring_group"`
	Forwarded float64 `yaml:"forwarded"`
	Menu      float64 `yaml:"menu,omitempty"`
	Queue     float64 `yaml:"queue,omitempty"`
	Voicemail float64 `yaml:"voicemail,omitempty"`

	Conference float64 `yaml:"conference,omitempty"`
}

// Actions are rates for each minute of an answered call.
type Actions struct {
	Hold             float64 `yaml:"hold"`
	BlindTransfer    float64 `yaml:"blind_transfer"`
	AttendedTransfer float64 `yaml:"attended_transfer"`
	DTMF             float64 `yaml:"dtmf"`
	Refresh          float64 `yaml:"refresh"`
	Park             float64 `yaml:"park,omitempty"`
	Listen           float64 `yaml:"listen,omitempty"`
	PauseRecording   float64 `yaml:"pause_recording,omitempty"`
}

// QuirkShares are shares of endpoints.
type QuirkShares struct {
	StrictSource        float64 `yaml:"strict_source"`
	FollowsAnySource    float64 `yaml:"follows_any_source"`
	SlowReinvite        float64 `yaml:"slow_reinvite"`
	SilenceSuppression  float64 `yaml:"silence_suppression"`
	LateOffer           float64 `yaml:"late_offer"`
	NearWrap            float64 `yaml:"near_wrap"`
	ObeysStaleCSeq      float64 `yaml:"obeys_stale_cseq"`
	OutboundProxyOnly   float64 `yaml:"outbound_proxy_only"`
	NoReplaces          float64 `yaml:"no_replaces"`
	IgnoresOptions      float64 `yaml:"ignores_options"`
	RTCP                float64 `yaml:"rtcp"`
	SessionTimer        float64 `yaml:"session_timer"`
	ReliableProvisional float64 `yaml:"reliable_provisional"`
	NATRebinds          float64 `yaml:"nat_rebinds"`
	Challenges          float64 `yaml:"challenges"`
	SlowReconnect       float64 `yaml:"slow_reconnect"`
	LargeMessages       float64 `yaml:"large_messages"`
}

// Burst is many endpoints doing the same thing at once.
type Burst struct {
	At    Seconds   `yaml:"at_s"`
	Kind  BurstKind `yaml:"kind"`
	Share float64   `yaml:"share"`
	Over  Seconds   `yaml:"over_s"`
	Off   Seconds   `yaml:"off_s,omitempty"`
}

// BurstKind is what a Burst does.
type BurstKind string

// The values of BurstKind.
const (
	Hangups              BurstKind = "hangups"
	Holds                BurstKind = "holds"
	Transfers            BurstKind = "transfers"
	CallsToBusiestNumber BurstKind = "calls_to_busiest_number"
	PowerCycle           BurstKind = "power_cycle"
)
