package owner

import (
	"log/slog"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/panics"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/lamps"
	"stayline/internal/store/replica"
)

// guarded is the only way into a call's code. A method that panics returns zero values, and marks the call as broken.
// It embeds nothing, so that a new method cannot be left out.
type guarded struct {
	owner   *Owner
	call    *hosted
	machine call.Machine
}

func (o *Owner) guard(c *hosted, machine call.Machine) { c.machine = &guarded{o, c, machine} }

func (g *guarded) try(f func()) {
	if c := g.call; panics.Contain(panics.Call, g.owner.Log, f, slog.String("call", string(c.id))) {
		g.breakDown()
	}
}

func (g *guarded) breakDown() {
	g.call.broken = true
	g.owner.Loop.Post(func() { g.owner.run(g.call) })
}

func get[T any](g *guarded, f func() T) (result T) {
	g.try(func() { result = f() })
	return result
}

func (g *guarded) Step(env *call.Env, event call.Event) call.Effects {
	return get(g, func() call.Effects { return g.machine.Step(env, event) })
}

func (g *guarded) Abandon(env *call.Env, event call.Broken) call.Effects {
	return get(g, func() call.Effects { return g.machine.Abandon(env, event) })
}

func (g *guarded) Join(env *call.Env, other call.Machine) (own, others call.Effects) {
	g.try(func() { own, others = g.machine.Join(env, other.(*guarded).machine) })
	return own, others
}

func (g *guarded) Seeks(other call.Machine) bool {
	return get(g, func() bool { return g.machine.Seeks(other.(*guarded).machine) })
}

func (g *guarded) Revoke(message call.Received) bool {
	return get(g, func() bool { return g.machine.Revoke(message) })
}

func (g *guarded) Acknowledge(env *call.Env, message call.Received) []call.Message {
	return get(g, func() []call.Message { return g.machine.Acknowledge(env, message) })
}

func (g *guarded) Reauthenticate(env *call.Env, message call.Received) []call.Message {
	return get(g, func() []call.Message { return g.machine.Reauthenticate(env, message) })
}

func (g *guarded) Reassure(env *call.Env, message call.Received) []call.Message {
	return get(g, func() []call.Message { return g.machine.Reassure(env, message) })
}

func (g *guarded) Spent(message call.Received) bool {
	return get(g, func() bool { return g.machine.Spent(message) })
}

func (g *guarded) Sustain(env *call.Env, waiting []call.Received) []call.Message {
	return get(g, func() []call.Message { return g.machine.Sustain(env, waiting) })
}

func (g *guarded) Undone() (sends int, undone bool) {
	g.try(func() { sends, undone = g.machine.Undone() })
	return sends, undone
}

func (g *guarded) Claims(message sipgo.Message) bool {
	return get(g, func() bool { return g.machine.Claims(message) })
}

func (g *guarded) TriedAgain(message sipgo.Message, flow sip.Flow) string {
	return get(g, func() string { return g.machine.TriedAgain(message, flow) })
}

func (g *guarded) AnchorsIn(room []media.Spec) []media.Spec {
	return get(g, func() []media.Spec { return g.machine.AnchorsIn(room) })
}

func (g *guarded) Absorbed() []ident.CallID     { return get(g, g.machine.Absorbed) }
func (g *guarded) Deadline() time.Time          { return get(g, g.machine.Deadline) }
func (g *guarded) Anchors() []media.Spec        { return get(g, g.machine.Anchors) }
func (g *guarded) AwaitsAnswer() bool           { return get(g, g.machine.AwaitsAnswer) }
func (g *guarded) SeeksHelp() bool              { return get(g, g.machine.SeeksHelp) }
func (g *guarded) Settled() bool                { return get(g, g.machine.Settled) }
func (g *guarded) Confidential() bool           { return get(g, g.machine.Confidential) }
func (g *guarded) Uses() []call.Scope           { return get(g, g.machine.Uses) }
func (g *guarded) Summary() cluster.CallSummary { return get(g, g.machine.Summary) }
func (g *guarded) Dialogs() []lamps.Dialog      { return get(g, g.machine.Dialogs) }
func (g *guarded) Offer()                       { g.try(g.machine.Offer) }

// maxValue is several times what a call stores that rings all the devices it may. Two such calls fit in one write.
const maxValue = replica.MaxBytes / 4

// Encode also takes a call for broken that its ends' headers have made too large to store.
func (g *guarded) Encode(l level.Level) []byte {
	value := get(g, func() []byte { return g.machine.Encode(l) })
	if len(value) > maxValue {
		g.owner.Log.Error("a call is too large to store", "call", g.call.id, "bytes", len(value), "limit", maxValue)
		g.breakDown()
	}
	return value
}
