package scenario

import (
	"fmt"
	"math/rand/v2"
)

const (
	// faultGap is the time from the end of one random fault to the next, in which its victim rejoins.
	faultGap Seconds = 2
	// probeTime is the time from a fault to the next where its victim's phones are called, 5 s after it began.
	probeTime Seconds = 8
	// outageGap lets the limits on service hold again, 10 s after a loss of the majority.
	outageGap Seconds = 10
)

// outageEvery is the number of faults from one loss of the majority to the next.
const outageEvery = 50

// randomKinds are drawn with equal chance.
var randomKinds = []Fault{
	{Kind: Pause, ForLeases: 0.9},
	{Kind: Pause, ForLeases: 1},
	{Kind: Pause, ForLeases: 1.1},
	{Kind: Pause, ForLeases: 2},
	{Kind: Pause, For: 2},
	{Kind: ProcessKill, For: 1},
	{Kind: MachineLoss, For: 1},
	{Kind: MachineLoss, For: 2},
	{Kind: Partition, Peer: Cluster, For: 2},
	{Kind: Partition, Peer: Endpoints, For: 2},
	{Kind: OneWayPartition, Peer: Cluster, Drop: Incoming, For: 2},
	{Kind: OneWayPartition, Peer: Cluster, Drop: Outgoing, For: 2},
	{Kind: PacketLoss, Peer: Cluster, Loss: 0.2, For: 2},
	{Kind: SlowDisk, Sync: 300, For: 2},
	{Kind: Restart, Disk: DiskKept},
	{Kind: Restart, Disk: DiskEmpty},
	{Kind: Restart, Disk: DiskOld},
}

// AddRandomFaults replaces the scenario's faults with count drawn from its seed, one after another, and sets
// run_s to hold them. The first hits the busiest server, so that min_calls_hit applies.
func (s *Scenario) AddRandomFaults(count int) {
	random := rand.New(rand.NewPCG(s.Seed, 1))
	targets := []Target{BusiestServer, RandomServer, MostRegistrations, StoreLeader, StoreFollower}
	if s.Trunks > 0 {
		targets = append(targets, BusiestTrunkHolder)
	}
	s.Faults, s.Run = nil, faultGap
	for len(s.Faults) < count {
		fault := randomKinds[random.IntN(len(randomKinds))]
		fault.Target, fault.Expect = targets[random.IntN(len(targets))], SurviveCalls
		fault.WholeMachine = fault.Kind == Pause && random.IntN(3) > 0
		gap, cascade := faultGap, false
		switch roll := random.Float64(); {
		case len(s.Faults) == 0:
			fault.Target = BusiestServer
		case len(s.Faults)%outageEvery == outageEvery/2:
			fault, gap = Fault{Kind: Pause, Target: StoreMajority, For: 2, Expect: SafetyOnly}, outageGap
		case roll < 0.06 && s.StoreMembers >= 5 && len(s.Faults)+1 < count:
			fault, cascade = Fault{Kind: MachineLoss, Target: BusiestServer, For: 2, Expect: SurviveCalls}, true
		case roll < 0.3:
			fault.Expect, gap = Survive, probeTime-fault.For
		}
		fault.ID, fault.At = fmt.Sprint("f", len(s.Faults)+1), s.Run
		s.Faults = append(s.Faults, fault)
		if cascade {
			second := fault
			second.ID, second.Target, second.WaitFor = fmt.Sprint("f", len(s.Faults)+1), AdopterOf+Target(":"+fault.ID), firstMoveOf+fault.ID
			s.Faults = append(s.Faults, second)
		}
		s.Run += fault.For + gap
	}
	s.Run += faultGap
}
