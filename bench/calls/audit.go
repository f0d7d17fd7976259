package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/records/billing"
)

const (
	// auditLanes read parts of the run's time side by side.
	auditLanes = 4
	// clockDifference is allowed between separate machines, since one may date the answer and another the BYE.
	clockDifference = 50 * time.Millisecond
)

// findings counts each kind of mismatch, and keeps an example of it.
type findings struct {
	counts   map[string]int
	examples map[string]string
}

func (f findings) add(kind string, example ...any) {
	if f.counts[kind]++; f.counts[kind] == 1 {
		f.examples[kind] = fmt.Sprintf("%+v", example)
	}
}

// err lists the findings after a heading, if there are any.
func (f findings) err(text string) error {
	if len(f.counts) == 0 {
		return nil
	}
	for _, kind := range slices.Sorted(maps.Keys(f.counts)) {
		text += fmt.Sprintf("\n%d %s, such as %s", f.counts[kind], kind, f.examples[kind])
	}
	return errors.New(text)
}

// audit wants one right record for each completed call, one for any other that was answered and is over, at most one for the rest, and no other whose Call-ID has the prefix.
func audit(ctx context.Context, client *api.Client, prefix string, made []outcome) (string, error) {
	found, calls, recorded := findings{map[string]int{}, map[string]string{}}, make(map[string]int, len(made)), make([]bool, len(made))
	for i, call := range made {
		calls[call.id] = i
	}
	live, err := client.Calls(ctx)
	if err != nil {
		return "", err
	}
	checked, unrecorded := 0, map[string]outcome{}
	err = eachRecord(ctx, client, made[0].due, func(record records.Record) {
		if !strings.HasPrefix(record.SIPCallID, prefix) {
			return
		}
		checked++
		switch i, known := calls[record.SIPCallID]; {
		case !known:
			found.add("records of no call", record)
		case recorded[i]:
			found.add("second records", record)
		default:
			switch recorded[i] = true; {
			case made[i].err != nil || made[i].matches(record, 0):
			case made[i].matches(record, max(time.Second, time.Duration(record.DoubtMS)*time.Millisecond)):
				found.add("inexact lengths, within 1 s or their doubt", made[i], record)
			default:
				found.add("wrong records", made[i], record)
			}
		}
	})
	if err != nil {
		return "", err
	}
	for i, call := range made {
		if call.setup > 0 && !recorded[i] {
			unrecorded[call.id] = call
		}
	}
	for _, call := range live { // A caller whose BYE went unanswered may have left its call up.
		delete(unrecorded, call.SIPCallID)
	}
	for _, call := range unrecorded {
		found.add("answered calls without a record", call)
	}
	takeovers, err := client.Takeovers(ctx)
	text := fmt.Sprintf("%d records checked, %d calls still up, %d takeovers", checked, len(live), len(takeovers))
	return text, errors.Join(err, found.err(text))
}

// eachRecord calls each for every record of the cluster, one at a time. Most ended after since.
func eachRecord(ctx context.Context, client *api.Client, since time.Time, each func(records.Record)) error {
	var mu sync.Mutex
	lanes, ctx := errgroup.WithContext(ctx)
	part := time.Since(since) / auditLanes
	for lane := range time.Duration(auditLanes) {
		period := url.Values{}
		if lane > 0 {
			period.Set("since", since.Add(lane*part).Format(time.RFC3339))
		}
		if lane < auditLanes-1 {
			period.Set("until", since.Add((lane+1)*part).Format(time.RFC3339))
		}
		lanes.Go(func() error {
			for record, err := range client.EachRecord(ctx, billing.Period{Zone: time.UTC}, period) {
				if err != nil {
					return err
				}
				mu.Lock()
				each(record)
				mu.Unlock()
			}
			return nil
		})
	}
	return lanes.Wait()
}

// matches allows the answer and the end to lie anywhere between the caller's request and its response, and the length to be off by so much more.
func (o outcome) matches(record records.Record, off time.Duration) bool {
	billed, slack := time.Duration(record.BillableMS)*time.Millisecond, time.Millisecond
	if *nodeFile != "" {
		slack = clockDifference
	}
	return record.Tenant == o.tenant && record.From == o.from && record.To == o.to && record.AnsweredAt != nil &&
		slices.ContainsFunc(record.Legs, func(leg records.Leg) bool { return leg.Trunk == o.trunk }) &&
		billed >= o.talked-slack-off && billed <= o.lasted+slack+off
}
