package admin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"stayline/internal/operation/admin/api"
)

// access says which tokens may call an operation, if they also have its scope.
type access int

const (
	operators access = iota // Tokens that are not bound to a tenant.
	tenants                 // Those too; the operation keeps them to their tenant.
	secret                  // Only tokens that may do everything.
	bearers                 // Every token, whatever its scopes.
	anyone                  // No token.
)

func (r route) writes() bool { return !strings.HasPrefix(r.pattern, http.MethodGet+" ") }

// scopes returns those of which a token needs one.
func (r route) scopes() []api.Scope {
	switch {
	case r.writes():
		return []api.Scope{api.ScopeWrite}
	case r.private:
		return []api.Scope{api.ScopeListen}
	}
	return slices.Compact([]api.Scope{cmp.Or(r.also, api.ScopeRead), api.ScopeRead})
}

// admits says why a token may not call the operation, if it may not.
func (r route) admits(grant api.Grant) error {
	switch {
	case r.access == anyone || r.access == bearers:
	case grant.ReadOnly && (r.writes() || r.access == secret):
		return errors.New("the token is read-only")
	case grant.Tenant != "" && r.access != tenants:
		return errors.New("a tenant's token cannot do this")
	case len(grant.Scopes) > 0 && r.access == secret:
		return errors.New("a token with scopes cannot do this")
	case !slices.ContainsFunc(r.scopes(), grant.Has):
		return fmt.Errorf("this needs a token with the scope %s", r.scopeNames())
	}
	return nil
}

func (r route) scopeNames() string {
	var names []string
	for _, scope := range r.scopes() {
		names = append(names, string(scope))
	}
	return strings.Join(names, " or ")
}

// accessNote is for the operation's description. It leaves out a scope that follows from the method.
func (r route) accessNote() string {
	note := map[access]string{
		operators: "Not for a tenant's token.",
		tenants:   "A tenant's token sees only that tenant.",
		secret:    "Needs a token that may do everything.",
		bearers:   "Any token will do.",
		anyone:    "Needs no token.",
	}[r.access]
	if r.access != secret && (r.private || r.also != "") {
		note += fmt.Sprintf(" Needs the scope %s.", r.scopeNames())
	}
	return note
}
