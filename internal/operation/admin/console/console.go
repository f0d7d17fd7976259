// Package console is the web page. It holds no data: it calls the API with the token that the user gives it.
package console

import (
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"stayline/internal/operation/admin/api"
)

//go:embed page
var files embed.FS

// phonePath is that of a phone, which speaks SIP to a service address and does not use the API.
const phonePath = "/phone.html"

// Mount adds the page's files to a mux.
func Mount(mux *http.ServeMux) {
	page, _ := fs.Sub(files, "page") // Fails only for a malformed name.
	static := http.FileServerFS(page)
	serve := func(w http.ResponseWriter, r *http.Request) {
		// Trusted Types make the browser refuse any string that a script tries to use as markup.
		policy := "default-src 'self'; media-src 'self' blob:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'; require-trusted-types-for 'script'"
		if r.URL.Path == phonePath {
			policy += "; connect-src wss:"
		} else {
			policy += "; connect-src 'self' https:" // The other nodes. A policy cannot name an IPv6 address.
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		static.ServeHTTP(w, r)
	}
	mux.HandleFunc("GET /{$}", serve)
	mux.HandleFunc("GET "+phonePath, serve)
	mux.HandleFunc("GET /assets/", serve)
}

// Open serves the page on a loopback port until stop is called, and returns an address that opens it.
// The browser needs no certificate, and the page goes on when a node dies. The address holds a key that is
// good only here, so the client's token never reaches the browser. A token of the user's own works too.
func Open(client *api.Client, port uint16) (address string, stop func(), err error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return "", nil, err
	}
	key := rand.Text()
	mux := http.NewServeMux()
	Mount(mux)
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		asker := client
		switch given := api.Token(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")); {
		case given.WellFormed():
			asker = client.As(given)
		case subtle.ConstantTimeCompare([]byte(given), []byte(key)) != 1:
			w.WriteHeader(http.StatusUnauthorized)
			_ = json.NewEncoder(w).Encode(api.Error{Status: http.StatusUnauthorized, Detail: "the token is wrong or revoked; give another, or open the address that the command printed"})
			return
		}
		proxy := httputil.ReverseProxy{
			Transport: asker, Rewrite: func(*httputil.ProxyRequest) {},
			ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // The page shows the failure.
		}
		proxy.ServeHTTP(w, r)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return fmt.Sprintf("http://%s/#%s", listener.Addr(), key), func() { _ = server.Close() }, nil
}
