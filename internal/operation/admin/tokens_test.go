package admin

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

func TestARevocationEndsAnOpenStream(t *testing.T) {
	h := newHarness(t)
	client, _ := h.issue(api.Grant{Name: "viewer", ReadOnly: true})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var rest []byte
	err := client.Stream(ctx, api.Request{Path: "/v1/history"}, func(body io.Reader) (err error) {
		lines := bufio.NewReader(body)
		must(lines.ReadString('\n'))
		must(h.text(h.client, "DELETE", "/v1/tokens/viewer", ""))
		rest, err = io.ReadAll(lines)
		return err
	})
	if ctx.Err() != nil || err == nil && !bytes.Contains(rest, []byte(`"status":401`)) {
		t.Errorf("the stream ended with %v after %s", err, rest)
	}
}

func TestATokenCanRevokeItself(t *testing.T) {
	client, _ := newHarness(t).issue(api.Grant{Name: "portal"})
	if err := client.Revoke(t.Context(), "portal"); err != nil {
		t.Error(err)
	}
}

// silentStore has no majority.
type silentStore struct{ store.Client }

func (silentStore) Do(ctx context.Context, _ store.Txn) (store.Result, error) {
	<-ctx.Done()
	return store.Result{}, ctx.Err()
}

func TestOnlyTheStoreCanSayThatATokenIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, secret := memory.New(), keys.NewSecret()
		authority := must(Authority(secret))
		valid, wrong := api.NewToken(authority, []byte(rand.Text())), api.NewToken(authority, []byte(rand.Text()))
		entry := store.Entry{Key: tokenPrefix + "new", Value: codec.Encode(storedToken{Grant: api.Grant{Name: "new"}, Hash: hashToken(valid)})}
		must(root.Do(t.Context(), store.Txn{Then: []store.Op{{Key: entry.Key, Value: entry.Value}}}))
		for _, tc := range []struct {
			what   string
			store  store.Client
			token  api.Token
			status int
		}{
			{"a valid token in an outage", silentStore{}, valid, http.StatusServiceUnavailable},
			{"a token that the node is about to learn of", root, valid, http.StatusOK},
			{"a wrong token", root, wrong, http.StatusUnauthorized},
			{"text that is no token, in an outage", silentStore{}, "wrong", http.StatusUnauthorized},
		} {
			var log strings.Builder
			issued := must(newTokens(secret, tc.store))
			handler, _ := newService(Config{}, issued, nil).routes(newRouter(issued, slog.New(slog.NewTextHandler(&log, nil))))
			if tc.status == http.StatusOK {
				time.AfterFunc(100*time.Millisecond, func() { issued.apply(1, []store.Entry{entry}) })
			}
			request, answer := httptest.NewRequest(http.MethodGet, "/v1/token", nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+string(tc.token))
			handler.ServeHTTP(answer, request)
			if answer.Code != tc.status || strings.Contains(log.String(), "login failed") != (tc.status == http.StatusUnauthorized) {
				t.Errorf("%s got %d, and the log has %q", tc.what, answer.Code, &log)
			}
		}
	})
}
