package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/sip/connection"
)

func (q *quota) countStrangers() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.strangers.Len()
}

// joinCrowd connects from an address, and reports whether the connection was made before any reset.
func (r *rig) joinCrowd(from string) (*client, bool) {
	dialer := net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	conn, err := dialer.Dial("tcp", netip.AddrPortFrom(r.ip, r.cfg.SIP.Port).String())
	if err != nil {
		return nil, false
	}
	return newClient(r.t, conn), true
}

func TestInACrowdOnlyAnotherSourcesExcessOustsAPhoneThatIsRegistering(t *testing.T) {
	r := newRig(t, someIP(), Config{MaxConnections: 3})
	release := jam(t, r.connecting)
	var office []*client
	for range 3 {
		c, _ := r.joinCrowd("127.0.0.2")
		office = append(office, c)
	}
	if late, connected := r.joinCrowd("127.0.0.2"); connected {
		late.wantReset()
	}
	other, _ := r.joinCrowd("127.0.0.3")
	office[0].wantReset()
	release()
	for _, c := range []*client{office[1], office[2], other} {
		r.Send(r.greet(c))
		c.wantStatus(200)
	}
}

func TestADeadConnectionGivesWayBeforeANewcomer(t *testing.T) {
	withPhone(t, func(r *crashRig, alive *crashPhone) {
		dead := r.newPhone("dead", nil)
		r.quota.mu.Lock()
		r.quota.limit = 3
		r.quota.mu.Unlock()
		r.path.lose(dead.port, everything)
		newcomer, left := r.connect("newcomer", nil), r.streamOf(dead.flow)
		newcomer.send(newcomer.Register())
		newcomer.awaitRequest()
		probed := time.Now()
		eventually(t, "the dead phone has had its time", func() bool { return min(time.Since(probed), left.unanswered()) > deadAfter+connection.WatchEvery })
		r.newPhone("last", nil)
		if r.Connected(dead.flow) || !r.Connected(alive.flow) || r.quota.countStrangers() != 1 {
			t.Error("another gave way than the dead phone")
		}
	})
}
