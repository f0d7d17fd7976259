package trunk

import (
	"time"

	"stayline/internal/sip/auth"
)

// nonceLife is how long a carrier's challenge is answered in other dialogs than the one that drew it.
const nonceLife = 30 * time.Second

// challenged is the last challenge that a carrier has given this server's calls. A re-INVITE that answers it ahead needs one
// turn and one round trip in place of two (RFC 3261 §22.3).
type challenged struct {
	last auth.Challenges
	at   time.Time
	// apart says that the carrier has forbidden a request for that.
	apart bool
}

// Challenged takes a carrier's challenges, once they have been answered.
func (m *Manager) Challenged(trunk string, challenges auth.Challenges, now time.Time) {
	if !m.challenged[trunk].apart {
		m.challenged[trunk] = challenged{last: challenges.Carried(), at: now}
	}
}

// Challenges returns a carrier's last challenges for one more request, if they are fresh.
func (m *Manager) Challenges(trunk string, now time.Time) auth.Challenges {
	c := m.challenged[trunk]
	if now.Sub(c.at) > nonceLife {
		return auth.Challenges{}
	}
	return c.last.Lend()
}

// KeepApart says that the carrier takes an answer only in the dialog that it challenged.
func (m *Manager) KeepApart(trunk string) { m.challenged[trunk] = challenged{apart: true} }
