package scenario

import (
	"slices"
	"strings"
	"time"
)

// Fault is one thing that goes wrong.
type Fault struct {
	ID        string    `yaml:"id"`
	At        Seconds   `yaml:"at_s"`
	Kind      FaultKind `yaml:"kind"`
	Target    Target    `yaml:"target"`
	Count     int       `yaml:"count,omitempty"`
	Expect    Expect    `yaml:"expect"`
	For       Seconds   `yaml:"for_s,omitempty"`
	ForLeases float64   `yaml:"for_leases,omitempty"`
	// WholeMachine makes a pause freeze the node's child processes too, so that nothing there can speak for it.
	WholeMachine bool    `yaml:"whole_machine,omitempty"`
	WaitFor      string  `yaml:"wait_for,omitempty"`
	Peer         Peer    `yaml:"peer,omitempty"`
	Drop         Drop    `yaml:"drop,omitempty"`
	Loss         float64 `yaml:"loss,omitempty"`
	Sync         Millis  `yaml:"sync_ms,omitempty"`
	Step         Seconds `yaml:"step_s,omitempty"`
	Disk         Disk    `yaml:"disk,omitempty"`
	Port         uint16  `yaml:"port,omitempty"`
	Programs     int     `yaml:"programs,omitempty"`
	// Named is a trouble that the cluster's status must then show.
	Named string `yaml:"named,omitempty"`
}

// Length is how long the fault lasts; zero if it is never ended.
func (f Fault) Length(lease Millis) time.Duration {
	return f.For.Duration() + (Millis(f.ForLeases) * lease).Duration()
}

// Describe names the fault's kind and the options that change what it does.
func (f Fault) Describe() string {
	words := []string{string(f.Kind), string(f.Peer), string(f.Drop), string(f.Disk)}
	if f.WholeMachine {
		words = append(words, "whole_machine")
	}
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}

const firstMoveOf = "first_move_of:"

// WaitsFor returns the id of the fault whose first moved call this one waits for.
func (f Fault) WaitsFor() (id string, waits bool) {
	return strings.CutPrefix(f.WaitFor, firstMoveOf)
}

// FaultKind is what a Fault does.
type FaultKind string

// The values of FaultKind.
const (
	ProcessKill     FaultKind = "process_kill"
	MachineLoss     FaultKind = "machine_loss"
	Pause           FaultKind = "pause"
	Partition       FaultKind = "partition"
	OneWayPartition FaultKind = "one_way_partition"
	PacketLoss      FaultKind = "packet_loss"
	PairCut         FaultKind = "pair_cut"
	BlockedPort     FaultKind = "blocked_port"
	BusyPrograms    FaultKind = "busy_programs"
	AddressRemoval  FaultKind = "address_removal"
	FirewallFlush   FaultKind = "firewall_flush"
	WardenKill      FaultKind = "warden_kill"
	BlockedLog      FaultKind = "blocked_log"
	FrozenDisk      FaultKind = "frozen_disk"
	SlowDisk        FaultKind = "slow_disk"
	ClockStep       FaultKind = "clock_step"
	Drain           FaultKind = "drain"
	Restart         FaultKind = "restart"
)

// Target says how a fault's nodes are chosen. SameAs and AdopterOf are followed by a colon and a fault's id.
type Target string

// The kinds of Target.
const (
	BusiestServer       Target = "busiest_server"
	BusiestTrunkHolder  Target = "busiest_trunk_holder"
	BusiestQueueHolder  Target = "busiest_queue_holder"
	LargestRoomHolder   Target = "largest_room_holder"
	BusiestNumberHolder Target = "busiest_number_holder"
	MostRegistrations   Target = "most_registrations"
	StoreLeader         Target = "store_leader"
	StoreFollower       Target = "store_follower"
	StoreMajority       Target = "store_majority"
	StoreLeaderSite     Target = "store_leader_site"
	BusiestSite         Target = "busiest_site"
	BusiestRack         Target = "busiest_rack"
	Tiebreaker          Target = "tiebreaker"
	RandomServer        Target = "random_server"
	OldestServer        Target = "oldest_server"
	SameAs              Target = "same_as"
	AdopterOf           Target = "adopter_of"
)

// Split returns the kind of target, and the id of the fault that it refers to, if any.
func (t Target) Split() (kind Target, id string) {
	name, id, _ := strings.Cut(string(t), ":")
	return Target(name), id
}

// Expect says which limits hold through a fault.
type Expect string

// The values of Expect.
const (
	Survive      Expect = "survive"
	SurviveCalls Expect = "survive_calls"
	ExpectDrain  Expect = "drain"
	SafetyOnly   Expect = "safety_only"
)

// Peer is the side from which a network fault cuts its target. Empty is both.
type Peer string

// The values of Peer.
const (
	Cluster   Peer = "cluster"
	Endpoints Peer = "endpoints"
	// OtherSites leaves the ways to the tie-breaker and to the endpoints alone.
	OtherSites Peer = "other_sites"
)

// Drop is the direction that a one-way partition loses, as its target sees it.
type Drop string

// The values of Drop.
const (
	Incoming Drop = "incoming"
	Outgoing Drop = "outgoing"
)

// Disk is what a restarted node finds. Empty is DiskKept.
type Disk string

// The values of Disk.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)
