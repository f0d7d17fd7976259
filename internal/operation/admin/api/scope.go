package api

import (
	"errors"
	"fmt"
	"slices"
)

// Scope is a part of the API to which a token can be kept.
type Scope string

// The scopes.
const (
	ScopeMetrics   Scope = "metrics"   // The metrics.
	ScopeWallboard Scope = "wallboard" // Queues' counts and agents' states.
	ScopeListen    Scope = "listen"    // Recordings and voice messages, with their sound.
	ScopeRead      Scope = "read"      // Every reading but that of secrets and of that sound.
	ScopeWrite     Scope = "write"     // Those readings, and every change that involves no secret.
)

// Scopes lists them all.
var Scopes = []Scope{ScopeMetrics, ScopeWallboard, ScopeListen, ScopeRead, ScopeWrite}

// Has reports whether the token reaches a scope. One that names no scope reaches all, or only reads if it is read-only.
func (g Grant) Has(scope Scope) bool {
	switch {
	case len(g.Scopes) > 0:
		return slices.Contains(g.Scopes, scope) || scope == ScopeRead && slices.Contains(g.Scopes, ScopeWrite)
	case g.ReadOnly:
		return scope == ScopeRead
	}
	return true
}

// Checked returns the grant as it is stored, or says why no token can have it.
func (g Grant) Checked() (Grant, error) {
	if g.Scopes == nil {
		return g, nil
	}
	for _, scope := range g.Scopes {
		if !slices.Contains(Scopes, scope) {
			return g, fmt.Errorf("there is no scope %.40q; the scopes are %v", scope, Scopes)
		}
	}
	switch {
	case len(g.Scopes) == 0: // The token would reach everything.
		return g, errors.New("the list of scopes names no scope")
	case g.ReadOnly && g.Has(ScopeWrite):
		return g, errors.New("a read-only token cannot have the scope write")
	case g.ReadOnly && g.Has(ScopeListen):
		return g, errors.New("a read-only token cannot have the scope listen; the scopes read and listen alone change nothing either")
	case g.Tenant != "" && g.Has(ScopeMetrics):
		return g, errors.New("a tenant's token cannot have the scope metrics, since they cover every tenant")
	}
	g.Scopes, g.ReadOnly = slices.Compact(slices.Sorted(slices.Values(g.Scopes))), !g.Has(ScopeWrite)
	return g, nil
}
