package rig

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/pion/rtp"
)

const delayStep = 10 * time.Microsecond

// tally is what one thread of the phones counted.
type tally struct {
	sent, heard, wrong int
	delays             [10000]int // By delayStep; the last holds all that are longer.
	header             rtp.Header
}

func (t *tally) add(delay time.Duration) {
	t.heard++
	t.delays[min(max(0, int(delay/delayStep)), len(t.delays)-1)]++
}

func merge(tallies []*tally) *tally {
	sum := new(tally)
	for _, t := range tallies {
		sum.sent, sum.heard, sum.wrong = sum.sent+t.sent, sum.heard+t.heard, sum.wrong+t.wrong
		for i, n := range t.delays {
			sum.delays[i] += n
		}
	}
	return sum
}

func (t *tally) p99() time.Duration {
	step := 0
	for left := t.heard * 99 / 100; left > 0; step++ {
		left -= t.delays[step]
	}
	return time.Duration(step) * delayStep
}

type measurement struct {
	*tally
	cpu    cpuTimes
	length time.Duration
}

type series struct {
	Relay string `json:"relay"`
	Calls int    `json:"calls"`
	SRTP  bool   `json:"srtp"`
}

type result struct {
	series
	Seed         uint64  `json:"seed"`
	Packets      int     `json:"packets"`
	Wrong        int     `json:"wrong"`
	LossPercent  float64 `json:"loss_percent"`
	AddedP99MS   float64 `json:"added_p99_ms"`
	CallsPerCore float64 `json:"calls_per_core"`
	// CPU for each packet: the cost, which is the relay's processes plus the phones', less the phones' without it.
	CostUS      float64 `json:"cost_us"`
	ProcessesUS float64 `json:"processes_us"`
	PhonesUS    float64 `json:"phones_us"`
	DirectUS    float64 `json:"direct_us"`
}

func compare(name string, load workload, through, direct measurement) result {
	each := func(cpu time.Duration) float64 { return float64(cpu/time.Duration(max(1, through.sent))) / 1000 }
	cost := through.cpu.relays + through.cpu.phones - direct.cpu.phones
	return result{
		series: series{name, load.calls, load.srtp}, Seed: load.seed, Packets: through.sent, Wrong: through.wrong,
		LossPercent:  100 * float64(through.sent-through.heard) / float64(max(1, through.sent)),
		AddedP99MS:   float64((through.p99() - direct.p99()).Microseconds()) / 1000,
		CallsPerCore: float64(time.Duration(load.calls) * through.length / max(1, cost)),
		CostUS:       each(cost), ProcessesUS: each(through.cpu.relays), PhonesUS: each(through.cpu.phones), DirectUS: each(direct.cpu.phones),
	}
}

type summary [][]result

func (s *summary) add(r result) {
	if i := slices.IndexFunc(*s, func(runs []result) bool { return runs[0].series == r.series }); i >= 0 {
		(*s)[i] = append((*s)[i], r)
	} else {
		*s = append(*s, []result{r})
	}
}

func (s summary) print(to io.Writer) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "calls\tsrtp\trelay\tcalls/core (range)\tus/packet\town\tworst loss\tp99 ms (worst)\twrong")
	for _, runs := range s {
		sorted := func(figure func(result) float64) (low, median, high float64) {
			var values []float64
			for _, r := range runs {
				values = append(values, figure(r))
			}
			slices.Sort(values)
			return values[0], values[len(values)/2], values[len(values)-1]
		}
		low, calls, high := sorted(func(r result) float64 { return r.CallsPerCore })
		_, cost, _ := sorted(func(r result) float64 { return r.CostUS })
		_, own, _ := sorted(func(r result) float64 { return r.ProcessesUS })
		_, _, loss := sorted(func(r result) float64 { return r.LossPercent })
		_, p99, worst := sorted(func(r result) float64 { return r.AddedP99MS })
		_, _, wrong := sorted(func(r result) float64 { return float64(r.Wrong) })
		fmt.Fprintf(table, "%d\t%t\t%s\t%.0f (%.0f-%.0f)\t%.2f\t%.2f\t%.4f%%\t%.2f (%.2f)\t%.0f\n",
			runs[0].Calls, runs[0].SRTP, runs[0].Relay, calls, low, high, cost, own, loss, p99, worst, wrong)
	}
	return table.Flush()
}
