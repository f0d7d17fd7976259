package spoken

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/media"
)

func TestEveryPromptHasTheAudioOfItsText(t *testing.T) {
	files, err := voice.ReadDir("voice")
	nettest.Must(t, err)
	if len(files) != len(texts) {
		t.Errorf("%d files for %d prompts: run scripts/make-prompts", len(files), len(texts))
	}
	for name, text := range texts {
		file, _ := voice.ReadFile("voice/" + name + ".opus")
		if length := Length(name); !bytes.Contains(file, []byte("="+text)) || length < 150*time.Millisecond {
			t.Errorf("%s takes %v, or has another text: run scripts/make-prompts", name, length)
		}
	}
}

func TestTheQuestionOfAnEmergencyCallIsShort(t *testing.T) {
	if length := Length(EmergencyOrPickup.String()); length > 4*time.Second {
		t.Errorf("it takes %v", length)
	}
}

func TestNumbersAndTimes(t *testing.T) {
	zone, err := time.LoadLocation("America/New_York")
	nettest.Must(t, err)
	now := time.Date(2027, time.March, 15, 0, 10, 0, 0, zone) // The day after the clocks went forward.
	ago := func(d time.Duration) media.Sounds { return Time(now.Add(-d).UTC(), now) }
	const day = 24 * time.Hour
	for said, want := range map[media.Sounds]string{
		Number(0):                   "zero",
		Number(19):                  "nineteen",
		Number(40):                  "forty",
		Number(101):                 "one hundred one",
		Number(12_000):              "twelve thousand",
		Number(2_300_021):           "two million three hundred thousand twenty one",
		Digits("+1 (20)*#x"):        "plus one two zero star pound",
		ago(5 * time.Minute):        "today at twelve oh five am",
		ago(11 * time.Minute):       "yesterday at eleven fifty nine pm",
		ago(730 * time.Minute):      "yesterday at twelve pm",
		ago(day):                    "saturday at eleven ten pm",
		ago(10*day - time.Hour):     "march five at twelve ten am",
		ago(100*day - 10*time.Hour): "december five pause two thousand twenty six at nine ten am",
	} {
		if got := said.String(); got != want {
			t.Errorf("%q, not %q", got, want)
		}
	}
}
