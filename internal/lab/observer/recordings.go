package observer

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/zaf/g711"
	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/operation/admin/api"
	"stayline/internal/recording"
)

const (
	pauseEvery                  = time.Second
	shortestPause, longestPause = time.Second, 6 * time.Second
	// An order is repeated each orderAgain until it is confirmed, or its call has ended.
	orderAgain, orderPatience = 100 * time.Millisecond, 2 * time.Second
)

// PauseRecordings plays the tenants' payment pages until Finish: it pauses live calls' recordings for a few seconds each.
func (o *Observer) PauseRecordings(ctx context.Context, client *api.Client, s *scenario.Scenario) {
	if s.Actions.PauseRecording == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	var paused sync.Map
	o.stopPausing = func() { cancel(); tasks.Wait() }
	random, ours := rand.New(rand.NewPCG(s.Seed, 80)), tenantsOf(scenario.Populate(s))
	tasks.Go(func() {
		for clock.Pause(ctx, pauseEvery) {
			listing, done := context.WithTimeout(ctx, orderPatience)
			calls, _ := client.Calls(listing) // In a fault no pause begins.
			done()
			for _, call := range calls {
				if !call.Answered || !ours[call.Tenant] || random.Float64() >= s.Actions.PauseRecording*pauseEvery.Minutes() {
					continue
				}
				length := shortestPause + time.Duration(random.Int64N(int64(longestPause-shortestPause)))
				if _, busy := paused.LoadOrStore(call.ID, true); !busy {
					tasks.Go(func() {
						defer paused.Delete(call.ID)
						o.pause(ctx, client, call.ID, length)
					})
				}
			}
		}
	})
}

func (o *Observer) pause(ctx context.Context, client *api.Client, id ident.CallID, length time.Duration) {
	order := func(action string) (sent, confirmed trace.Time) {
		sent = trace.At(time.Now())
		request := api.Request{Method: http.MethodPost, Path: "/v1/calls/" + string(id) + "/recording/" + action, Key: fmt.Sprint(int64(sent))}
		for {
			trying, cancel := context.WithTimeout(ctx, orderPatience)
			err := client.Do(trying, request, nil)
			if cancel(); err == nil {
				return sent, trace.At(time.Now())
			}
			if !clock.Pause(ctx, orderAgain) || !o.lives(id) {
				return sent, 0
			}
		}
	}
	pause := judge.Pause{Call: id}
	if pause.Ordered, pause.Confirmed = order("pause"); pause.Confirmed != 0 {
		clock.Pause(ctx, length)
		pause.ResumeOrdered, pause.Resumed = order("resume")
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pauses = append(o.pauses, pause)
}

func (o *Observer) lives(id ident.CallID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.owners[id] != ""
}

// recordings reads the recorded calls' files.
func recordings(ctx context.Context, client *api.Client, ours func(tenant string, at time.Time) bool) (all []*judge.Recording, _ error) {
	var group errgroup.Group
	group.SetLimit(downloads)
	for listed, err := range api.List[recording.CallRecording](ctx, client, "/v1/recordings", nil) {
		if err != nil {
			group.Go(func() error { return err })
		} else if ours(listed.Tenant, listed.At) {
			r := &judge.Recording{CallRecording: listed}
			all = append(all, r)
			group.Go(func() error {
				return client.Stream(ctx, api.Request{Path: "/v1/recordings/" + url.PathEscape(r.ID) + "/audio"}, func(body io.Reader) error { return readRuns(r, body) })
			})
		}
	}
	return all, group.Wait()
}

func readRuns(r *judge.Recording, body io.Reader) error {
	file, err := io.ReadAll(body)
	if err != nil {
		return fmt.Errorf("recording %s: %w", r.ID, err)
	}
	if len(file) < wavHeader || int(binary.LittleEndian.Uint32(file[wavHeader-4:])) > len(file)-wavHeader {
		return fmt.Errorf("recording %s is shorter than its header says", r.ID)
	}
	var channels [2][]byte
	for i, code := range g711.EncodeUlaw(file[wavHeader:][:binary.LittleEndian.Uint32(file[wavHeader-4:])]) {
		channels[i%2] = append(channels[i%2], code)
	}
	for i, channel := range channels {
		r.Runs[i], r.Marked[i] = audio.Runs(channel, trace.At(r.At)), audio.MarkedRuns(channel, trace.At(r.At))
	}
	return nil
}
