package transport

import (
	"bytes"
	"io"
	"testing"
	"time"

	"stayline/internal/base/nettest"
)

func TestAPhoneHearsThatItsRequestWaitsAndAnHeirStillAnswersIt(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	referrer, holder, answered := r.newPhone("referrer", nil), r.newPhone("holder", nil), r.newPhone("answered", nil)
	refer, invite, quick := referrer.Request("REFER", "100"), holder.Invite("100"), answered.Register()
	referrer.send(refer)
	holder.send(invite)
	answered.send(quick)
	answered.wantAnswered(quick)
	sent := r.path.sent(answered.port)

	referrer.wantStatus(100)
	line := make([]byte, len(pong))
	nettest.Must(t, holder.tcp.SetReadDeadline(time.Now().Add(patience)))
	if _, err := io.ReadFull(holder.tcp, line); err != nil || !bytes.Equal(line, pong) {
		t.Errorf("an INVITE that waits drew %q, %v", line, err)
	}
	if time.Sleep(lull); r.path.sent(answered.port) != sent {
		t.Error("a request that had its answer drew more")
	}
	r.takeOver(r.crash(), func() {})
	referrer.wantAnswered(refer)
	holder.wantAnswered(invite)
}
