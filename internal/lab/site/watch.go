package site

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// leeway is how far from its planned time the operator may cause a fault, and still have it watched.
const leeway = 2 * time.Second

// Link is what a server that the lab does not run sent around one fault.
type Link struct {
	Node         ident.NodeName   `json:"node"`
	From         trace.Time       `json:"from"`
	To           trace.Time       `json:"to"`
	Emissions    []judge.Emission `json:"emissions"`
	Lengthenings Lengthenings     `json:"lengthenings"`
}

// Watched is a server on this machine.
type Watched struct {
	Node      config.Node
	Interface string
	Log       string // A file, or empty.
}

// Watch returns a Link for each fault that isolates the server. Its times ignore later steps of the machine's clock.
func (l *Layout) Watch(ctx context.Context, s *scenario.Scenario, faults []Injected, server Watched) ([]Link, error) {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f Injected) bool { return !f.isolates() || !slices.Contains(f.Nodes, server.Node.Name) })
	if len(faults) == 0 {
		return nil, fmt.Errorf("no --fault freezes %s or cuts it off from the cluster", server.Node.Name)
	}
	links, steady := make([]Link, len(faults)), NewClock()
	group, ctx := errgroup.WithContext(ctx)
	for i, fault := range faults {
		group.Go(func() (err error) {
			links[i], err = l.watch(ctx, steady, server, fault.At.Add(-leeway), fault.At.Add(fault.Plan.Length(s.Lease)+Afterglow+leeway))
			return err
		})
	}
	return links, group.Wait()
}

func (l *Layout) watch(ctx context.Context, steady Clock, server Watched, from, to time.Time) (Link, error) {
	clock.Pause(ctx, steady.Until(from))
	emitted := l.Emitted(server.Node)
	stop, err := network.CaptureOutgoing(server.Interface, func(frame network.Frame) {
		frame.At = steady.Of(frame.At)
		emitted.Add(frame)
	})
	if err != nil {
		return Link{}, fmt.Errorf("watch %s: %w", server.Interface, err)
	}
	link := Link{Node: server.Node.Name, From: trace.At(steady.Now())}
	clock.Pause(ctx, steady.Until(to))
	link.To = trace.At(steady.Now())
	stop()
	if link.Emissions = emitted.List; server.Log != "" {
		link.Lengthenings, err = ReadLengthenings(server.Log, Asked, server.Node.Name)
	}
	for i, entry := range link.Lengthenings {
		link.Lengthenings[i].Time = steady.Of(entry.Time)
	}
	return link, err
}

// LoadLinks reads lists of links that were written as JSON.
func LoadLinks(paths []string) (all []Link, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var links []Link
		if err := json.Unmarshal(text, &links); err != nil {
			return nil, fmt.Errorf("%s is not what `stayline lab watch` prints: %w", path, err)
		}
		all = append(all, links...)
	}
	return all, nil
}
