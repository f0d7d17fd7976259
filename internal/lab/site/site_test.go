package site

import "testing"

func TestALayoutThatLeavesOutAudioCannotPass(t *testing.T) {
	for _, test := range []struct {
		layout Layout
		notRun int
	}{{Layout{}, 0}, {Layout{AudioOn: 1, AudioSample: 1}, 0}, {Layout{AudioOn: 1}, 1}, {Layout{AudioSample: 0.5}, 1}} {
		if got := test.layout.NotRun(); len(got) != test.notRun {
			t.Errorf("%+v leaves out %q", test.layout, got)
		}
	}
}
