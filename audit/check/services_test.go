package check

import (
	"fmt"
	"strings"
	"testing"

	"stayline/audit/history"
)

func all(changes ...change) change {
	return func(h *history.History) {
		for _, change := range changes {
			change(h)
		}
	}
}

func script(name string) change { return func(h *history.History) { h.Calls[0].Script = name } }

func listed(name string, at history.Time, lines ...string) change {
	return func(h *history.History) { h.Commands = append(h.Commands, command(name, at, at >= 45, lines...)) }
}

// hears has the caller hear a tone.
func hears(tone history.Tone, from, to history.Time) change {
	return func(h *history.History) {
		h.Audio = append(h.Audio, history.Audio{Span: span(from, to), Leg: 1, SSRC: 1, Tones: history.Tones(0).With(tone)})
	}
}

// mixed has the caller hear its callee's tone until then, and says that it must from 15 to 30 s, or must not.
func mixed(until history.Time, barred bool) change {
	return all(hears(history.FirstVoice, 10, until), func(h *history.History) {
		h.Legs[1].Tone, h.Calls[0].Hearings = history.FirstVoice, []history.Hearing{{Span: span(15, 30), Listener: 1, Speaker: 2, Barred: barred}}
	})
}

func listedFile(id, gaps string) string {
	return fmt.Sprintf(`{"id":%q,"tenant":"t","call_id":"r1","gaps":[%s]}`, id, gaps)
}

// kept gives the call a file that has both speakers, but for the time from then until 20.3 s.
func kept(kind string, until history.Time, gaps string) change {
	return all(listed(kind, 45, listedFile("f", gaps)), func(h *history.History) {
		s := history.Sound{Kind: kind, ID: "f"}
		for channel := range 2 {
			speaker := history.LegID(channel + 1)
			s.Passages = append(s.Passages,
				history.Passage{Span: span(10, until), InFile: span(0, until-10), Channel: channel, Speaker: speaker, Packets: uint32(packetRate * (until - 10))},
				history.Passage{Span: span(20.3, 40), InFile: span(10.3, 30), Channel: channel, Speaker: speaker, Count: 515, Packets: 985})
		}
		h.Sounds = append(h.Sounds, s)
	})
}

func dictated(until history.Time) change {
	return all(kept(history.Messages, until, ""), func(h *history.History) { h.Calls[0].Dictated = new(span(10, 40)) })
}

func recording(until history.Time, gaps string) change {
	return all(kept(history.Recordings, until, gaps), func(h *history.History) { h.Setup.Recorded = "t" })
}

const wideGap = `{"offset_ms":4000,"length_ms":6300}`

func paused(from history.Time) change {
	return all(recording(15, wideGap), func(h *history.History) {
		h.Calls[0].Paused = &history.Pause{Span: span(from, 20), Asked: span(14, 20.3)}
	})
}

// visit is a call to the queue. Its agent rings and answers at once, unless that time is 0.
type visit struct {
	joins, rings, leaves history.Time
	waitMS               int
}

// queued adds visits to a queue with one agent, and the report that they should give.
func queued(visits ...visit) change {
	return func(h *history.History) {
		lines, answered := []string{good}, 0
		h.Setup.Agents = []string{"agent"}
		h.Registrations = append(h.Registrations, history.Registration{Party: "agent", Status: 200, Granted: 60})
		for i, v := range visits {
			id, name, outcome := history.LegID(10+2*i), fmt.Sprint("q", i), "abandoned"
			call := history.Call{ID: 2 + i, Script: history.QueueScript, Tenant: "t", Over: v.leaves}
			h.Legs = append(h.Legs, history.Leg{Span: span(v.joins, v.leaves), ID: id, Call: call.ID, Party: name, Caller: true, CallID: name, Status: 200, Answered: v.joins, Ending: history.HungUp})
			if v.rings != 0 {
				h.Legs = append(h.Legs, history.Leg{Span: span(v.rings, v.leaves), ID: id + 1, Call: call.ID, Party: "agent", Status: 200, Answered: v.rings, Ending: history.GotBye})
				call.Talks, outcome, answered = []history.Talk{{Span: span(v.rings, v.rings), Legs: [2]history.LegID{id, id + 1}}}, "answered", answered+1
			}
			h.Calls = append(h.Calls, call)
			record := callRecord(name, name, "t", int(1000*(v.leaves-v.joins)), 0)
			lines = append(lines, strings.Split(record, `"legs"`)[0]+fmt.Sprintf(`"queues":[{"outcome":%q,"wait_ms":%d}]}`, outcome, v.waitMS))
		}
		records(lines...)(h)
		listed("queues", 45, fmt.Sprintf(`{"joined":%d,"answered":%d,"abandoned":%d,"agents_in":1,"agents_free":1}`, len(visits), answered, len(visits)-answered))(h)
	}
}

// overbilled bills the call 0.5 s too long between sites, where its address moves at that time.
func overbilled(moved history.Time) change {
	return all(records(callRecord("r1", "in", "t", 30500, 30500)), func(h *history.History) {
		h.Setup.RoundTrip, h.Bursts[1].To = 0.02, moved
		h.Bursts = append(h.Bursts, history.Burst{Span: span(moved, 40), Address: "a", Node: "s3"})
	})
}

// flushed has s1 send SIP once more at that time, after a cut from the phones that ends at 25 s.
func flushed(at history.Time) change {
	return all(named("cut_off", 22), func(h *history.History) {
		h.Faults[0].Kind, h.Bursts[1].From, h.Bursts[1].To = history.NoPhones, at-0.5, at
		h.Bursts = append(h.Bursts, history.Burst{Span: span(at, at), Address: "a", Node: "s1", SIP: true}, history.Burst{Span: span(at+0.01, 40), Address: "a", Node: "s2"})
	})
}

var served = visit{1, 1, 8, 0}

func TestEachBreachOfAServiceIsFound(t *testing.T) {
	mustFind(t, map[string][]change{
		"P12: a service does what it is asked": {func(h *history.History) { h.Calls[0].Unmet = &history.Wish{Span: span(15, 40)} }},
		"P1, P8: no saved call is hung up": {func(h *history.History) {
			h.Legs[0].Ending, h.Legs[0].To, h.Legs, h.Calls[0].Talks = history.GotBye, 21, h.Legs[:1], nil
		}},
		"P12: a ringing call rings on":                                 {all(script(history.RingScript), refused(503), func(h *history.History) { h.Legs[0].Admitted = true })},
		"P12: no key counts twice, and no entry that lacks one":        {all(script(history.MenuScript), hears(history.Invalid, 22, 23))},
		"P12: a caller keeps its step in a menu":                       {all(script(history.MenuScript), hears(history.SecondMenu, 12, 20), hears(history.FirstMenu, 21, 22))},
		"P1: audio is back within 5 s":                                 {mixed(20, false)},
		"P1, P2: without a crash, a browser's audio begins within 2 s": {func(h *history.History) { h.Legs[0].Keyed, h.Audio[0].From = 15, 15 }},
		"P6: a record has the call's length":                           {overbilled(35)},
		"P3, P8: one node at a time sends from an address":             {flushed(25.6), flushed(26.2), all(flushed(25.6), func(h *history.History) { h.Bursts[len(h.Bursts)-2].SIP = false })},
		"P12: nobody hears a muted party, or a whisper to another":     {mixed(15.3, true), all(mixed(15, true), hears(history.FirstVoice, 20.3, 20.3))},

		"P12: no agent is offered two callers":            {queued(served, visit{2, 7, 9, 5000})},
		"P12: a caller keeps its place in a queue":        {queued(served, visit{2, 0, 10, 8000}, visit{4, 8, 12, 4000})},
		"P12: no agent stays busy or has to log in again": {queued(served, visit{2, 12, 13, 10000})},
		"P12: a caller keeps its time waited":             {queued(served, visit{2, 8, 9, 3000}), script(history.QueueScript)},
		"P12: a queue's counts add up": {
			all(listed("queues", 5, `{"joined":1}`), queued(served)),
			all(listed("queues", 5, `{"joined":2,"waiting":2}`), queued(served)),
			all(queued(served), listed("queues", 46, `{"joined":2,"answered":2,"agents_in":1,"agents_free":1}`)),
			all(queued(served), listed("queues", 46, `{"joined":1,"answered":1,"agents_in":1}`)),
		},

		"P10: a message or recording once shown stays": {
			all(listed(history.Messages, 42, listedFile("other", "")), dictated(20)),
			all(listed(history.Messages, 45), dictated(20)),
			all(recording(20, ""), func(h *history.History) { h.Sounds[0].Error = "410 Gone" }),
		},
		"isolation: a file has only its own call": {all(dictated(20), func(h *history.History) { h.Sounds[0].Passages[3].Speaker = 9 })},
		"P12: a message exists exactly once": {
			hears(history.MessageSaved, 39, 40),
			listed(history.Messages, 45, listedFile("a", ""), listedFile("b", "")),
		},
		"P12: a message lacks at most the gap and 1 s": {dictated(18.5)},
		"P12: a recorded call has one file, and another none": {
			kept(history.Recordings, 20, ""),
			all(recording(20, ""), listed(history.Recordings, 46, listedFile("f", ""), listedFile("g", ""))),
		},
		"P12: a recording lacks at most the gap and 1 s": {recording(18.5, wideGap), func(h *history.History) { h.Setup.Recorded = "t" }},
		"P12: nothing is recorded in a pause":            {paused(14.9)},
		"P12: a recording says where its gaps are": {
			recording(19.2, ""),
			all(recording(20, wideGap), func(h *history.History) { h.Sounds[0].Passages[1].InFile.From = 12 }),
		},
	})
}

func TestWhatAServiceMayDoPasses(t *testing.T) {
	mustPass(t, map[string]change{
		"an entry that is asked for again": all(script(history.MenuScript), hears(history.FirstMenu, 11, 12), hears(history.SecondMenu, 12, 20), hears(history.EnterAgain, 22, 23)),
		"a BYE that is lost in a move":     overbilled(39.9),
		"a mix":                            mixed(30, false),
		"a mute":                           mixed(15.1, true),
		"a queue":                          queued(served, visit{2, 8, 12, 6000}, visit{4, 0, 10, 6000}),
		"a message":                        all(dictated(19.2), hears(history.MessageSaved, 39, 40)),
		"a recording":                      recording(19.2, wideGap),
		"a pause":                          paused(15.1),
	})
}
