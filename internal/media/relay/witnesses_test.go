package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

// secretCall has an end with SRTP at the first of four servers or more, of which the first two share a site.
type secretCall struct {
	*site
	secret, plain *end
	encrypt       func() (plain, sealed []byte)
	recorded      [][]byte
}

// The next three, by their index. The last is the heir that the first expects.
const nearWitness, noWitness, farWitness = 1, 2, 3

func newSecretCall(t *testing.T, servers int) *secretCall {
	return newSecretCallAt(t, servers, level.Highest)
}

func newSecretCallAt(t *testing.T, servers int, at level.Level) *secretCall {
	c := &secretCall{site: newSteppedSite(t)}
	c.view.Level = at
	for _, name := range append([]string{"a", "a"}, slices.Repeat([]string{"b"}, servers-2)...) {
		inc := c.server(func(config *Config) {
			config.Heirs = func(*cluster.View) []cluster.Heir { return []cluster.Heir{{IP: c.ip(11), To: farWitness + 1}} }
		}).config.Incarnation
		c.change(func(v *cluster.View) {
			entry := v.Servers[inc]
			entry.Place.Site = name
			v.Servers[inc] = entry
		})
	}
	holder := c.all[0]
	holder.chooseWitnesses()
	remoteKey, phone := newKey()
	localKey, _ := newKey()
	c.secret, c.plain = c.call(holder, holder, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: remoteKey, LocalKey: localKey}
	})
	c.encrypt = func() (plain, sealed []byte) {
		plain = c.secret.next()
		return plain, must(phone.EncryptRTP(nil, plain, nil))
	}
	c.talk(5)
	c.secret.spec.Learnt = holder.reported(t, c.secret.spec.Anchor, func(r media.Report) bool { return r.Heard }).Learnt
	c.talk(5) // The stored position is from before these.
	return c
}

func (c *secretCall) talk(packets int) {
	for range packets {
		c.recorded = append(c.recorded, c.speak())
	}
	c.clock.pass(tick)
	c.clock.pass(tick)
}

// refuses replays packets, none of which may be heard before the end's next.
func (c *secretCall) refuses(packets [][]byte) {
	c.t.Helper()
	for _, sealed := range packets {
		c.secret.send(sealed, c.secret.spec.Anchor)
	}
	c.speak()
}

// speak sends the end's next packet, which must be the next that the other end hears.
func (c *secretCall) speak() []byte {
	c.t.Helper()
	plain, sealed := c.encrypt()
	c.secret.send(sealed, c.secret.spec.Anchor)
	for range answerTime/tick/maxHops + 2 {
		if got, _ := c.clock.receive(c.plain.port); got != nil {
			if !bytes.Equal(got, plain) {
				c.t.Fatalf("heard %.12x, and not %.12x", got, plain)
			}
			return sealed
		}
	}
	c.t.Fatal("heard nothing")
	return nil
}

func (c *secretCall) lose(lost []int, heir int) {
	for _, i := range lost {
		c.all[i].gate.closed.Store(true)
		c.change(fence(c.all[i]))
	}
	c.change(move(c.all[0].ip, c.all[heir], false))
	c.secret.reopenAt(c.all[heir])
	c.plain.reopenAt(c.all[heir])
}

func TestNothingOfATalkingEndCanBeReplayedAtAnHeir(t *testing.T) {
	for name, fault := range map[string]struct {
		lost []int
		heir int
	}{
		"the expected heir":                {[]int{0}, farWitness},
		"another heir":                     {[]int{0}, noWitness},
		"the whole site lost":              {[]int{0, nearWitness}, noWitness},
		"a last server that was a witness": {[]int{0, noWitness, farWitness}, nearWitness},
	} {
		for _, at := range []level.Level{level.Oldest, level.Highest} {
			t.Run(fmt.Sprint(name, " at level ", at), func(t *testing.T) {
				t.Parallel()
				c := newSecretCallAt(t, 7, at)
				c.lose(fault.lost, fault.heir)
				c.refuses(c.recorded)
			})
		}
	}
}

func TestNothingCanBeReplayedThoughTheWitnessesAreLostToo(t *testing.T) {
	t.Parallel()
	c := newSecretCall(t, 4)
	c.lose([]int{0, nearWitness, farWitness}, noWitness)
	c.refuses(c.recorded)
}

func TestEachFurtherLostServerExposesOnePacketAtMost(t *testing.T) {
	t.Parallel()
	for _, further := range [][]int{{4}, {5, 6}, {4, 5, 6}} {
		c := newSecretCall(t, 7)
		c.lose(append([]int{0, nearWitness, farWitness}, further...), noWitness)
		c.refuses(c.recorded[:len(c.recorded)-len(further)])
	}
}

// The witnesses cannot answer the heir's first query, and are asked again before its wait is over.
func TestAReplayWaitsForAWitnessThatAnswersLate(t *testing.T) {
	t.Parallel()
	c := newSecretCall(t, 7)
	mute := func(closed bool) {
		c.all[nearWitness].gate.closed.Store(closed)
		c.all[farWitness].gate.closed.Store(closed)
	}
	mute(true)
	c.lose([]int{0}, noWitness)
	for _, sealed := range c.recorded {
		c.secret.send(sealed, c.secret.spec.Anchor)
	}
	for range answerTime / 2 / tick {
		c.clock.pass(tick)
	}
	mute(false)
	heir := c.all[noWitness]
	heir.queries <- heir.anchors.Get(c.secret.spec.Anchor)
	c.speak()
}

func TestAnEndIsHeardThoughNoWitnessIsLeft(t *testing.T) {
	t.Parallel()
	c := newSecretCall(t, 4)
	c.lose([]int{0, nearWitness, farWitness}, noWitness)
	c.speak()
}
