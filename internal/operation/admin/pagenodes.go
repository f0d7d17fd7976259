package admin

import (
	"context"
	"crypto/hmac"
	"fmt"
	"net/http"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/admin/console"
)

// pageRoutes serves the web page, and lets one that came from another node ask this one. Browsers allow that only under a
// path which takes a token to learn, so a stranger's site cannot reach the API through an operator's browser.
func pageRoutes(r router, s *selfAPI) {
	console.Mount(r.mux)
	handle(r, route{pattern: "GET /v1/page/nodes", summary: "List the addresses that the web page tries when its node fails", access: tenants, also: api.ScopeWallboard},
		func(context.Context, *none) (api.Page[string], error) {
			page := api.Page[string]{Items: []string{}}
			for _, member := range s.View().Members.List { // One of them works for as long as the cluster does.
				page.Items = append(page.Items, fmt.Sprintf("https://%s%s/", member.Endpoint.For(ident.Admin), crossOriginPath(s.Secret)))
			}
			return page, nil
		})
	r.mux.HandleFunc("/page/{pass}/", func(w http.ResponseWriter, request *http.Request) {
		path := "/page/" + request.PathValue("pass")
		if !slices.ContainsFunc(s.Secret.Accepted(), func(secret keys.Secret) bool { return hmac.Equal([]byte(crossOriginPath(secret)), []byte(path)) }) {
			http.NotFound(w, request)
			return
		}
		anyOrigin(http.StripPrefix(path, r.mux))(w, request)
	})
}

func crossOriginPath(secret keys.Secret) string {
	return fmt.Sprintf("/page/%x", secret.Derive("admin cross-origin path")[:16])
}

func anyOrigin(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "*")
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Access-Control-Allow-Methods", "*")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, *")
		w.Header().Set("Access-Control-Max-Age", "7200")
	}
}
