package interop

import (
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
)

// ordersRecording gives the only call an order, and returns when that was confirmed.
func (s *site) ordersRecording(action string) time.Time {
	s.t.Helper()
	calls, err := s.api.Calls(s.t.Context())
	nettest.Must(s.t, err)
	nettest.Must(s.t, s.api.Do(s.t.Context(), api.Request{Method: http.MethodPost, Path: "/v1/calls/" + string(calls[0].ID) + "/recording/" + action}, nil))
	return time.Now()
}

// onlyRecording waits for it, and returns the frames of each of its channels.
func (s *site) onlyRecording() (_ recording.CallRecording, frames [2][][]byte) {
	s.t.Helper()
	var page api.Page[recording.CallRecording]
	eventually(s.t, "there is one recording", func() bool {
		return s.api.Do(s.t.Context(), api.Request{Path: "/v1/recordings"}, &page) == nil && len(page.Items) == 1
	})
	var wav []byte
	nettest.Must(s.t, s.api.Stream(s.t.Context(), api.Request{Path: "/v1/recordings/" + page.Items[0].ID + "/audio"}, func(body io.Reader) (err error) {
		wav, err = io.ReadAll(body)
		return err
	}))
	var left, right []byte
	for pair := range slices.Chunk(wav[44:][:binary.LittleEndian.Uint32(wav[40:])], 4) {
		left, right = append(left, pair[:2]...), append(right, pair[2:]...)
	}
	s.t.Logf("%+v", page.Items[0])
	return page.Items[0], [2][][]byte{slices.Collect(slices.Chunk(left, frameBytes)), slices.Collect(slices.Chunk(right, frameBytes))}
}

func TestARecordingGoesThroughFaultsAndATransferAndHasNothingOfItsPause(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob, cy := s.newPhone(baresip, setup{Transport: "tls"}), s.newPhone(linphone, setup{server: 1}), s.newPhone(baresip, setup{server: 2})
	var file directory.File
	notice, err := file.AddSound(toneFile(signals["main"], 1))
	nettest.Must(t, err)
	file.Tenants = []directory.Tenant{{Name: "acme", Record: directory.RecordAlways, AnnounceRecording: true, Prompts: map[string]string{"call_is_recorded": notice}}}
	s.apply(file)
	annsLulls, bobsLulls, cysLulls := ann.watchLulls(), bob.watchLulls(), cy.watchLulls()
	ann.call(bob)
	// Each stretch of talk outlasts what the next fault may cost.
	var talks [][2]time.Time
	talk := func(other *phone) {
		from := time.Now()
		for time.Since(from) < 2*time.Second {
			ann.talksWith(other)
		}
		talks = append(talks, [2]time.Time{from, time.Now()})
	}
	for _, strike := range []fault{kill, freeze} {
		talk(bob)
		s.takeOver(strike)
	}
	talk(bob)
	var lostAt time.Time
	s.takeOver(func(s *site, host network.Host) {
		lostAt = time.Now()
		lose(s, host)
	})
	talk(bob)
	pausedAt := s.ordersRecording("pause")
	s.takeOver(kill)
	ann.talksWith(bob)
	resumedAt := time.Now()
	s.ordersRecording("resume")
	s.takeOver(drain)
	talk(bob)
	bob.say(bob.transfer, bob.uri(cy.Extension))
	cy.rings()()
	talk(cy)
	ann.hangUpOn(cy)

	made, frames := s.onlyRecording()
	frameAt := func(at time.Time) int { return min(int(at.Sub(made.At)/(20*time.Millisecond)), len(frames[0])) }
	for i, stretch := range talks {
		callee, from, until := bob, frameAt(stretch[0]), frameAt(stretch[1])
		if i == len(talks)-1 {
			callee = cy
		}
		if !slices.ContainsFunc(frames[0][from:until], ann.tone) || !slices.ContainsFunc(frames[1][from:until], callee.tone) {
			t.Errorf("stretch %d of talk is not on both channels", i)
		}
	}
	announcedOverBob := func(frame []byte) bool {
		level, ofNotice := measure(frame, signals["main"])
		_, ofBob := measure(frame, tones[1])
		return level > audible && min(ofNotice, ofBob) > 0.2 && ofNotice+ofBob > 0.8
	}
	if !slices.ContainsFunc(frames[1], announcedOverBob) || slices.ContainsFunc(frames[1], ann.tone) {
		t.Error("the second channel lacks the announcement or the callee's speech during it, or has the caller")
	}
	from, until := talks[0][1], talks[len(talks)-1][1] // The announcement is over by then.
	s.requireHolesListed(made, "caller", frames[0], from, until, annsLulls())
	s.requireHolesListed(made, "callee", frames[1], from, until, append(bobsLulls(), cysLulls()...))
	loud := func(frame []byte) bool { return slices.ContainsFunc(frame, func(b byte) bool { return b != 0 }) }
	for _, channel := range frames {
		if slices.ContainsFunc(channel[frameAt(pausedAt)+1:frameAt(resumedAt)], loud) {
			t.Error("it has sound from the pause")
		}
	}
	// A kill may cost less than the 100 ms from which a gap is listed, but a machine's loss costs a lease.
	for reason, at := range map[string]time.Time{"pause": pausedAt, "lost": lostAt} {
		if !slices.ContainsFunc(made.Gaps, func(gap recording.ListedGap) bool {
			return gap.Reason == reason && gap.OffsetMS+gap.LengthMS > at.Sub(made.At).Milliseconds()
		}) {
			t.Errorf("it lists no gap for %q", reason)
		}
	}
}

func TestAQueuesSettingRecordsItsCallIntoARoom(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, agent, cy := s.newPhone(baresip, setup{}), s.newPhone(linphone, setup{server: 1}), s.newPhone(baresip, setup{server: 2})
	queue := directory.Queue{Extension: "600", Agents: []directory.Destination{directory.Destination(agent.Extension)}, Record: directory.RecordAlways}
	s.apply(directory.File{Tenants: []directory.Tenant{{Name: "acme", Queues: []directory.Queue{queue}, Rooms: []directory.Room{{Extension: "800"}}}}})
	cy.say(cy.dial, cy.uri("800"))
	cy.expect(cy.connected)
	ann.say(ann.dial, ann.uri("600"))
	answer := agent.rings()
	answer()
	ann.talksWith(agent)
	agent.say(agent.transfer, agent.uri("800"))
	ann.talksWith(cy)
	ann.hangsUp()
	_, frames := s.onlyRecording()
	if !slices.ContainsFunc(frames[0], ann.tone) || !slices.ContainsFunc(frames[1], agent.tone) || !slices.ContainsFunc(frames[1], cy.tone) {
		t.Error("it lacks the caller, the agent or the room")
	}
}
