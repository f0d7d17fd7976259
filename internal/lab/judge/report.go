package judge

import (
	"math"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
)

// Verdict is the outcome of a run.
type Verdict string

// The verdicts.
const (
	Pass   Verdict = "pass"
	Fail   Verdict = "fail"
	Void   Verdict = "void"    // Nothing failed, but that proves nothing: the lab was starved, or too few calls were hit.
	NotRun Verdict = "not_run" // Nothing failed, but part of the scenario could not be run.
)

// Report is the judge's finding. Times are in milliseconds unless their names say otherwise.
type Report struct {
	Name      string           `json:"name"`
	Catches   string           `json:"catches"`
	Size      string           `json:"size"`
	Cores     int              `json:"cores"`
	WallLimit scenario.Seconds `json:"wall_limit_s"`
	Wall      float64          `json:"wall_s,omitempty"`
	Seed      uint64           `json:"seed"`

	Verdict Verdict                    `json:"verdict"`
	Pass    map[scenario.Figure]Result `json:"pass"`
	Goal    map[scenario.Figure]Result `json:"goal"`
	// Unlimited holds the figures for which the scenario sets no limit.
	Unlimited map[scenario.Figure]float64 `json:"unlimited,omitempty"`
	NotRun    []string                    `json:"not_run"`
	Void      []string                    `json:"void,omitempty"`
	Problems  []string                    `json:"problems,omitempty"`
	Notes     []string                    `json:"notes,omitempty"`
	Faults    []*FaultReport              `json:"faults"`
	Traffic   Traffic                     `json:"traffic"`
	Lab       Lab                         `json:"lab"`
	Usage     []Usage                     `json:"usage,omitempty"`
	// Timelines tell what led to the first examples of each figure that is not OK.
	Timelines map[scenario.Figure][]Timeline `json:"timelines,omitempty"`
}

// Timeline is what happened around one example. Each line begins with its time, counted like `at_s`.
type Timeline struct {
	Example string   `json:"example"`
	Lines   []string `json:"lines"`
}

// Result is one figure against its limit.
type Result struct {
	Limit    float64 `json:"limit"`
	Measured float64 `json:"measured"`
	OK       bool    `json:"ok"`
	// Examples are the first or worst cases of a figure that is not OK, with times counted like `at_s`.
	// A figure of lost, stuck or wrongly recorded calls has them all.
	Examples []string `json:"examples,omitempty"`
}

// FaultReport is what one fault did.
type FaultReport struct {
	ID     string             `json:"id"`
	Kind   scenario.FaultKind `json:"kind"`
	Expect scenario.Expect    `json:"expect"`
	Nodes  []ident.NodeName   `json:"nodes"`
	At     float64            `json:"at_s"`
	// CallsHit are the saved calls that its nodes owned (CallsOwned) or had an end of.
	CallsHit       int `json:"calls_hit"`
	CallsOwned     int `json:"calls_owned"`
	CallsInMenus   int `json:"calls_in_menus,omitempty"` // Of those hit.
	CallsTakenOver int `json:"calls_taken_over"`
	Reinvites      int `json:"reinvites_sent"`
	EndsLeftAlone  int `json:"ends_left_alone"`
	PhonesCalled   int `json:"phones_called"`
	PhonesRang     int `json:"phones_rang"`
	// Reconnections are those of its nodes' phones on TCP or TLS, as far as the run saw them.
	Reconnections int `json:"reconnections"`
	// NewCallsAfter is the time from the fault to the start of the last new call that was refused, or took over a second to ring.
	NewCallsAfter float64 `json:"new_calls_after_ms"`
	// Silence is over the ends of the calls hit: "all", "carrier", and phones by transport, with "_nat" or without.
	Silence map[string]Spread `json:"silence_ms"`
	// FirstAudio and Established are the worst of those silences before an end's first packet, and after it.
	FirstAudio  float64 `json:"first_audio_ms"`
	Established float64 `json:"established_ms"`
	// Phases gives the time from the fault until the last survivor had finished each phase of the takeover.
	Phases map[string]float64 `json:"phases_ms"`
}

// Traffic describes the run as a whole.
type Traffic struct {
	Calls             int      `json:"calls"`
	Answered          int      `json:"answered"`
	RingingDropped    int      `json:"ringing_dropped"`
	Records           int      `json:"records"`
	MenuEntries       int      `json:"menu_entries,omitempty"`
	AskedAgain        int      `json:"asked_again,omitempty"`
	Messages          int      `json:"messages,omitempty"`
	MessagesHit       int      `json:"messages_hit,omitempty"`   // Those that were being recorded when a fault touched their calls.
	MessageLack       Spread   `json:"message_lack_ms,omitzero"` // Of those.
	Queued            Queued   `json:"queued,omitzero"`
	Recorded          Recorded `json:"recorded,omitzero"`
	Mixed             Mixed    `json:"mixed,omitzero"`
	Parked            int      `json:"parked,omitempty"`
	Setup             Spread   `json:"setup_ms"`
	Boot              Spread   `json:"boot_ms"` // From power-on to the first 200, of phones that booted after the warm-up.
	RegistersRefused  int      `json:"registers_refused"`
	EarlyUDPRegisters int      `json:"early_udp_registers"`
	RefreshesMean     float64  `json:"refreshes_per_s_mean"`
	RefreshesPeak     int      `json:"refreshes_per_s_peak"`
}

// Lab is how the lab itself fared.
type Lab struct {
	Shares       int     `json:"shares"`
	Registered   int     `json:"registered_after_warmup"`
	Talking      int     `json:"calls_after_warmup"`
	Skipped      int     `json:"arrivals_skipped"`
	AudioLate    float64 `json:"audio_late_ms"`
	SignalLate   float64 `json:"signal_late_ms"`
	LineLate     float64 `json:"line_late_ms"`
	HostLate     float64 `json:"host_late_ms"`
	Withheld     float64 `json:"host_withheld_ms"`
	NodesBusy    float64 `json:"nodes_cores_busy"`
	LabBusy      float64 `json:"lab_cores_busy"`
	Provisioning float64 `json:"provisioning_ms"`
	Lease        float64 `json:"lease_before_warmup_ms"`
	Sent         uint64  `json:"packets_sent"`
	Received     uint64  `json:"packets_received"`
	Drops        uint64  `json:"packets_dropped"`
}

// Spread summarizes times.
type Spread struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Worst float64 `json:"worst"`
}

// summarize takes percentiles by nearest rank.
func summarize(times []time.Duration) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	slices.Sort(times)
	rank := func(share float64) float64 { return millis(times[int(math.Ceil(share*float64(len(times))))-1]) }
	return Spread{Count: len(times), P50: rank(0.5), P99: rank(0.99), Worst: rank(1)}
}

func millis(d time.Duration) float64 { return math.Round(d.Seconds()*1e4) / 10 }

// Blank returns the report of a scenario that was not run at all.
func Blank(s *scenario.Scenario, notRun ...string) *Report {
	return &Report{
		Name: s.Name, Catches: s.Catches, Size: s.Size, Cores: s.Cores, WallLimit: s.WallLimit, Seed: s.Seed,
		Verdict: NotRun, Pass: map[scenario.Figure]Result{}, Goal: map[scenario.Figure]Result{},
		Unlimited: map[scenario.Figure]float64{}, NotRun: append([]string{}, notRun...), Faults: []*FaultReport{},
	}
}
