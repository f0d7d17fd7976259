package call_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/media"
)

// Each sample is a call as the last release stored it, with the anchors that that release gave it. The cluster is
// stopped for ten minutes, and no end is there afterwards.
func TestCallsStoredInFormat1GetTheirAnchorsAndTheirRecords(t *testing.T) {
	var samples []struct {
		Name      string
		Value     []byte
		StoppedAt time.Time
		Anchors   []media.Spec
	}
	data, err := os.ReadFile("testdata/format1.json")
	if err == nil {
		err = json.Unmarshal(data, &samples)
	}
	wanted := map[string]struct {
		cause  string
		billed time.Duration
		legs   int
	}{
		"talking":                   {"vanished", 61 * time.Second, 2},
		"encrypted and on hold":     {"vanished", 21 * time.Second, 2},
		"ringing":                   {"server_lost", 0, 2},
		"answer never acknowledged": {"vanished", 0, 2},
		"transferring":              {"vanished", 11600 * time.Millisecond, 3},
		"missing for 30 s":          {"vanished", 11 * time.Second, 2},
		"ended, with a bill open":   {"completed", 11 * time.Second, 2},
	}
	if err != nil || len(samples) != len(wanted) {
		t.Fatal(len(samples), err)
	}
	for _, sample := range samples {
		t.Run(sample.Name, func(t *testing.T) {
			machine, err := call.Decode(sample.Value)
			if err != nil {
				t.Fatal(err)
			}
			anchors := machine.Anchors()
			for i := range anchors {
				holds := anchors[i].Mute && anchors[len(anchors)-1-i].Music.On && anchors[i].Peer.IsValid()
				if anchors[i].Holds != holds {
					t.Errorf("anchor %d holds: %t", i, anchors[i].Holds)
				}
				anchors[i].Carrier, anchors[i].Holds, anchors[i].Translated, anchors[i].Trunk, anchors[i].Awaited = false, false, 0, "", false // Format 1 did not say.
			}
			if !slices.Equal(anchors, sample.Anchors) {
				t.Errorf("the anchors are\n%+v, not\n%+v", anchors, sample.Anchors)
			}
			w, want := newWorld(t, none, -1), wanted[sample.Name]
			w.wait(sample.StoppedAt.Add(10 * time.Minute).Sub(w.now))
			w.stored[anchors[0].Call] = stored{value: sample.Value, epoch: anchors[0].Epoch}
			w.adopt(call.Adopted{LastAlive: sample.StoppedAt})
			expect(w, "that the call is cleared", w.until(5*time.Minute, func() bool { return len(w.stored) == 0 }), true)
			expect(w, "the records", len(w.records), 1)
			expect(w, "the cause", w.records[0].Cause, want.cause)
			expect(w, "the legs", len(w.records[0].Legs), want.legs)
			near(w, "the billed time", w.records[0].BillableMS, want.billed)
		})
	}
}
