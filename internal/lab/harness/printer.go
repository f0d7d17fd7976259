package harness

import (
	"fmt"
	"io"
	"time"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/operation/localcluster"
)

// Printer is a Watcher that writes a line for each fault, and one for the endpoints at an interval.
type Printer struct {
	Out   io.Writer
	Every time.Duration
}

// Ready implements Watcher.
func (p Printer) Ready(cluster *localcluster.Cluster) {
	fmt.Fprintf(p.Out, "%d nodes are up and provisioned, in %s\n", len(cluster.Nodes), cluster.Dir)
}

// Fault implements Watcher.
func (p Printer) Fault(plan scenario.Fault, fault judge.Fault, ended bool) {
	verb := "begins"
	if ended {
		verb = "ends"
	}
	fmt.Fprintf(p.Out, "%s: %s of %v %s at %s\n", plan.ID, plan.Kind, fault.Nodes, verb, time.Now().Format("15:04:05.000"))
}

// Second implements Watcher.
func (p Printer) Second(at time.Duration, now trace.Progress) {
	if at%p.Every == 0 {
		fmt.Fprintf(p.Out, "%5.0f s  %d of %d phones registered, %d calls talking, %d ringing, %d refused, %d lost; the lab is %d ms late\n",
			at.Seconds(), now.Registered, now.Phones, now.Talking, now.Ringing, now.Refused, now.Lost, max(now.AudioLate, now.SignalLate).Milliseconds())
	}
}
