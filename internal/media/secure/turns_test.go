package secure

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAnyRunOfAStreamsPacketsReachesAsManyServers(t *testing.T) {
	for seed := range uint64(200) {
		random, holder, now := rand.New(rand.NewPCG(seed, 0)), new(Receiver), time.Duration(0)
		servers := 1 + random.IntN(40)
		// told has, for each stream and server, the number of the last packet of which it had a sample.
		told, sent := [2][]int{make([]int, servers), make([]int, servers)}, [2]int{}
		for range 500 {
			now += []time.Duration{0, turnTime / 2, turnTime, turnTime, 2 * turnTime, time.Second}[random.IntN(6)]
			stream := random.IntN(2)
			s, _ := holder.streams.get(streamID{1, uint32(stream)})
			holder.streams.keep(s)
			sent[stream]++
			first, count := holder.NextTurns(servers, now)
			for i := range count {
				told[stream][(first+i)%servers] = sent[stream]
			}
			newest := slices.Sorted(slices.Values(told[stream]))
			for lost := range servers {
				if open := sent[stream] - newest[servers-1-lost]; open > lost {
					t.Fatalf("seed %d: the loss of %d of %d servers leaves %d packets open to replay", seed, lost, servers, open)
				}
			}
		}
	}
}

func TestTheSamplesOfOneMomentGoToAFewServers(t *testing.T) {
	const servers, ends, packets = 33, 200, 300
	random, reached, samples := rand.New(rand.NewPCG(1, 0)), map[time.Duration]map[int]bool{}, 0
	for range ends {
		holder, now := new(Receiver), time.Duration(random.Int64N(int64(turnTime)))
		for n := range packets {
			if now += turnTime; n == 10 { // A pause puts it out of step.
				now += time.Duration(random.IntN(servers)) * turnTime
			}
			at := now + time.Duration(random.Int64N(int64(turnTime/2)))
			first, count := holder.NextTurns(servers, at)
			if samples += count; n > packets/2 {
				if reached[at/turnTime] == nil {
					reached[at/turnTime] = map[int]bool{}
				}
				reached[at/turnTime][first] = true
			}
		}
	}
	for turn, to := range reached {
		if len(to) > 2+mostAhead { // Those ahead, the one that is due, and one behind.
			t.Fatalf("the samples of turn %d go to %d servers", turn, len(to))
		}
	}
	if samples > ends*(packets+servers) {
		t.Errorf("%d samples of %d packets", samples, ends*packets)
	}
}
