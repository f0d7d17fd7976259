package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"stayline/internal/lab/network"
	"stayline/internal/records"
)

var (
	overloadBy  = flag.Float64("overload", 0, "afterwards offer Stayline this many times the highest rate that it sustained")
	overloadFor = flag.Duration("overload-for", 30*time.Second, "how long each overload lasts")
	crash       = flag.Bool("crash", false, "lose a server silently in the middle of one more overload")
)

const (
	// In a surge the tenants go on calling as usual at usualPart of the sustained rate, and the largest adds the rest.
	usualPart = 0.5
	// Calls last longer in an overload, so that a crash finds many of them up.
	overloadTalk = time.Second
	quickRefusal = 100 * time.Millisecond
	billingError = time.Second
	crashedHost  = 1
)

// refusal is a 503 to an INVITE.
type refusal struct{ retryAfter bool }

func (refusal) Error() string { return "503 to INVITE" }

// overload offers too much from all tenants, then from one, and then from one again while a server is lost.
func (c *cluster) overload(ctx context.Context, lan *network.Network, town *town, best float64) error {
	town.extraTalk = overloadTalk
	run := func(name string, surge float64) error {
		town.surge = surge
		outcomes := town.offer(best**overloadBy, *overloadFor)
		all, err := c.client.Records(ctx)
		fmt.Printf("%.0f/s, %s: %s\n", best**overloadBy, name, judgeOverload(outcomes, all, town.population.Tenants[0].Name, best))
		return err
	}
	surge := 1 - usualPart / *overloadBy
	if err := errors.Join(run("all tenants", 0), run("one tenant", surge)); err != nil || !*crash {
		return err
	}
	crashed := make(chan error, 1)
	time.AfterFunc(*overloadFor/2, func() {
		_, err := lan.Cut(network.Cut{Hosts: []network.Host{crashedHost}, Cluster: true, Endpoints: true, Incoming: true, Outgoing: true})
		crashed <- errors.Join(err, c.running[crashedHost].Process.Kill())
	})
	if err := errors.Join(run("one tenant and a crash", surge), <-crashed); err != nil {
		return err
	}
	takeovers, err := c.client.Takeovers(ctx)
	for _, t := range takeovers {
		fmt.Printf("%s claimed %d calls of %s, %d ms after it had reopened their audio\n", t.SurvivorName, t.Calls, t.LostName, t.ClaimedAt.Sub(t.ListedAt).Milliseconds())
	}
	return err
}

// judgeOverload counts a call as lost if it was answered and anything but its caller's BYE ended it.
func judgeOverload(outcomes []outcome, all []records.Record, largest string, best float64) string {
	byCall := map[string][]records.Record{}
	for _, record := range all {
		byCall[record.SIPCallID] = append(byCall[record.SIPCallID], record)
	}
	var setups []time.Duration
	var refused, quick, failed, lost, misbilled, others, othersServed int
	var example error
	var wrongBill string
	for _, o := range outcomes {
		recorded := byCall[o.id]
		no, isRefusal := errors.AsType[refusal](o.err)
		if o.tenant != largest {
			others++
		}
		switch {
		case o.setup > 0:
			if setups = append(setups, o.setup); o.tenant != largest {
				othersServed++
			}
			if len(recorded) != 1 || (time.Duration(recorded[0].BillableMS)*time.Millisecond-o.talked).Abs() > billingError {
				misbilled, wrongBill = misbilled+1, fmt.Sprintf("; one talked for %v, was over after %v, and has %d records", o.talked, o.lasted-o.setup, len(recorded))
				for _, record := range recorded {
					wrongBill += fmt.Sprintf(", %s for %d ms", record.Cause, record.BillableMS)
				}
			} else if o.err != nil || recorded[0].Cause != "completed" {
				lost, example = lost+1, errors.Join(o.err, errors.New(recorded[0].Cause))
			}
			continue
		case !isRefusal:
			failed, example = failed+1, o.err
		case no.retryAfter && o.lasted <= quickRefusal:
			refused, quick = refused+1, quick+1
		default:
			refused++
		}
		if len(recorded) > 1 || len(recorded) == 1 && recorded[0].BillableMS > 0 {
			misbilled++
		}
	}
	if len(setups) == 0 {
		return fmt.Sprintf("no call was set up (%v)", example)
	}
	slices.Sort(setups)
	percent := func(part, whole int) float64 { return 100 * float64(part) / float64(max(whole, 1)) }
	rate := float64(len(setups)) / overloadFor.Seconds()
	text := fmt.Sprintf("set up %.0f/s (%.0f%%), p50 %d p99 %d ms; %d refused, %.2f%% quickly; other tenants %.1f%% served; %d failed, %d lost, %d misbilled",
		rate, 100*rate/best, setups[len(setups)/2].Milliseconds(), setups[len(setups)*99/100].Milliseconds(),
		refused, percent(quick, refused), percent(othersServed, others), failed, lost, misbilled)
	if example != nil {
		text += fmt.Sprintf(" (%q)", example)
	}
	return text + wrongBill
}
