package warden

import (
	"os/exec"
	"testing"

	"stayline/internal/base/nettest"
)

func TestATetheredCommandNeedsNoLease(t *testing.T) {
	page, err := NewPage()
	nettest.Must(t, err)
	tethered, leashed := exec.CommandContext(t.Context(), "true"), exec.CommandContext(t.Context(), "true")
	page.Tether(tethered)
	page.Leash(leashed)
	if err := tethered.Run(); err != nil || leashed.Run() == nil {
		t.Errorf("without a lease, the tethered command gave %v, and the leashed one %v", err, leashed.ProcessState)
	}
}
