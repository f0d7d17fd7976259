package registrar

import "time"

const (
	// steadyTime is how long a device must not fall silent, for its silence to mean anything. Some ignore keep-alives.
	steadyTime = time.Minute
	// bootTime is how long the next device on a port may take from its first packet to its REGISTER.
	bootTime = time.Minute
)

// mapping is what the keep-alives show of the NAT's mapping for a seat. An heir learns it anew.
type mapping struct {
	heardSince time.Time // Zero during a silence.
	steady     bool
	silentAt   time.Time // When a steady device was last found silent, unless it has registered since.
}

func (m *mapping) note(now time.Time, silent bool) {
	switch {
	case silent && m.steady:
		m.silentAt = now
	case silent:
		m.heardSince = time.Time{}
	case m.heardSince.IsZero():
		m.heardSince = now
	case now.Sub(m.heardSince) >= steadyTime:
		m.steady = true
	}
}

func (m *mapping) justLapsed(now time.Time) bool { return now.Sub(m.silentAt) < bootTime }
