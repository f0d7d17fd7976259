package judge_test

import (
	"testing"
	"time"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/recording"
)

// record gives the first call a file, in which its moved end is missing for a time. The file says so.
func (y *story) record(from, to float64) *judge.Recording {
	c, e := y.calls[1], y.ends[movedEnd]
	packets := func(until trace.Time) uint32 { return uint32(until.Sub(c.Answered) / (20 * time.Millisecond)) }
	y.scenario.RecordedShare, y.scenario.Pass[scenario.RecordingGap] = 1, 1000
	e.Audio.Accepted, e.Audio.Sent = 1, uint64(packets(c.Ended))
	r := &judge.Recording{CallRecording: recording.CallRecording{
		Call: "c1", At: time.Unix(0, int64(c.Answered)), LengthMS: c.Ended.Sub(c.Answered).Milliseconds(),
		Gaps: []recording.ListedGap{{OffsetMS: at(from).Sub(c.Answered).Milliseconds(), LengthMS: int64(1000 * (to - from)), Reason: "lost"}},
	}}
	r.Runs[0] = []trace.Run{
		{Speaker: movedEnd, From: c.Answered, To: at(from), First: 1, Last: packets(at(from))},
		{Speaker: movedEnd, From: at(to), To: c.Ended, First: packets(at(to)) + 1, Last: packets(c.Ended)},
	}
	y.observed.Recordings = append(y.observed.Recordings, r)
	return r
}

func (y *story) pause(from, to float64) {
	y.observed.Pauses = []judge.Pause{{Call: "c1", Ordered: at(from), Confirmed: at(from + 0.1), ResumeOrdered: at(to), Resumed: at(to + 0.1)}}
}

// supervised has marks in place of the stamps after the hole.
func (y *story) supervised(from, to float64) *judge.Recording {
	r := y.record(from, to)
	y.calls[1].Mix, y.ends[movedEnd].Ended = 1, y.calls[1].Ended
	r.Runs[0], r.Marked[0] = r.Runs[0][:1], []trace.Run{{From: r.Runs[0][1].From, To: r.Runs[0][1].To}}
	return r
}

// afterEarlyMedia has the end send 5 s before its answer. Its file begins with a silence, in which it sent so many packets.
func (y *story) afterEarlyMedia(lost uint32) {
	const early = 250
	r, e := y.record(1, 5), y.ends[movedEnd]
	if r.Runs[0] = r.Runs[0][1:]; lost == 0 {
		r.Gaps = nil
	}
	run := &r.Runs[0][0]
	run.First, run.Last = early+lost+1, early+lost+1+run.Last-run.First
	e.Early, e.Audio.Sent = early, uint64(run.Last)
}

func TestARecordingNeedsNoStampThatWasNeverSent(t *testing.T) {
	for name, doctor := range map[string]func(*story){
		"a supervised call":           func(y *story) { y.supervised(5, 5) },
		"a retrieval":                 func(y *story) { y.record(5, 5); y.calls[1].Kind, y.observed.Recordings = trace.Retrieval, nil },
		"a silence after early media": func(y *story) { y.afterEarlyMedia(0) },
		"a browser's handshake": func(y *story) {
			r := y.record(5, 5)
			r.Runs[0] = r.Runs[0][1:]
			y.ends[movedEnd].Audio.Unconnected = uint64(r.Runs[0][0].First - 1)
		},
	} {
		y := newStory(t)
		doctor(y)
		if report := y.judge(); report.Verdict != judge.Pass {
			t.Errorf("%s: %s", name, report.Summary())
		}
	}
}

func init() {
	broken = append(broken, []doctored{
		{"recording that lacks more than a second", scenario.RecordingGap, func(y *story) { y.record(5, 6.1) }},
		{"recording that lacks over a second after early media", scenario.RecordingGap, func(y *story) { y.afterEarlyMedia(55) }},
		{"recording that resumes late", scenario.RecordingGap, func(y *story) { y.record(3, 7.2); y.pause(3, 6) }},
		{"recording that ends early", scenario.RecordingGap, func(y *story) { r := y.record(5, 5); r.Runs[0] = r.Runs[0][:1]; r.LengthMS = r.Gaps[0].OffsetMS }},
		{"gap that is not listed", scenario.WrongRecordings, func(y *story) { y.record(5, 5.5).Gaps = nil }},
		{"supervised call that lacks more than a second", scenario.RecordingGap, func(y *story) { y.supervised(5, 6.1) }},
		{"supervised call's gap that is not listed", scenario.WrongRecordings, func(y *story) { y.supervised(5, 5.5).Gaps = nil }},
		{"sound from a pause", scenario.WrongRecordings, func(y *story) { y.record(3, 5.9); y.pause(3, 6) }},
		{"no recording", scenario.WrongRecordings, func(y *story) { y.record(5, 5); y.observed.Recordings = nil }},
		{"two recordings", scenario.WrongRecordings, func(y *story) { y.record(5, 5); y.record(5, 5) }},
		{"recording that nobody wanted", scenario.WrongRecordings, func(y *story) { y.record(5, 5); y.scenario.RecordedShare = 0 }},
		{"another call's audio in a recording", scenario.WrongRecordings, func(y *story) { y.record(5, 5).Runs[1] = []trace.Run{{Speaker: bystanderEnd}} }},
	}...)
}
