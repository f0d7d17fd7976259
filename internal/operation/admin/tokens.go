package admin

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/store"
)

const (
	tokenPrefix = "token/"
	rootName    = "root"
)

var (
	errUnknownToken = refuse(http.StatusUnauthorized, "the token is missing, wrong or revoked")
	errRevoked      = refuse(http.StatusUnauthorized, "the token has been revoked meanwhile")
)

// RootToken returns the token that follows from the cluster's secret. It may do everything, and the nodes
// use it among themselves.
func RootToken(secret keys.Secret) (api.Token, error) {
	root, err := Authority(secret)
	if err != nil {
		return "", err
	}
	return api.NewToken(root, secret.Derive("admin token")), nil
}

type storedToken struct {
	Grant api.Grant `cbor:"1,keyasint"`
	Hash  []byte    `cbor:"2,keyasint"`
	Salt  string    `cbor:"3,keyasint,omitempty"`
}

// bearer is whoever shows one token. The root token has no allowance, since the nodes rely on it.
type bearer struct {
	api.Grant
	allowance *allowance
	stored    store.Cond // Holds while the token is not revoked or issued anew.
	// valid ends when the token is revoked.
	valid  context.Context
	revoke context.CancelFunc
}

// tokens mirrors the issued tokens, so that they work while the store has no majority.
type tokens struct {
	authority *x509.Certificate
	root      api.Token

	mu     sync.RWMutex
	hashes map[string]string // By key in the store.
	grants map[string]bearer // By hash.

	store store.Client
	// checking is held for what follows, so that strangers' guesses cost the store one read at a time.
	checking  chan struct{}
	checkedAt time.Time
	checked   map[string]bool // The hashes that the store had then.
}

func hashToken(token api.Token) []byte {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}

func newTokens(secret keys.Secret, client store.Client) (*tokens, error) {
	authority, err := Authority(secret)
	if err != nil {
		return nil, err
	}
	grants := map[string]bearer{}
	for _, accepted := range secret.Accepted() {
		root, err := RootToken(accepted)
		if err != nil {
			return nil, err
		}
		grants[string(hashToken(root))] = bearer{Grant: api.Grant{Name: rootName}, valid: context.Background()}
	}
	root, err := RootToken(secret)
	return &tokens{authority: authority, root: root, hashes: map[string]string{}, grants: grants, store: client, checking: make(chan struct{}, 1)}, err
}

func (t *tokens) apply(_ store.Revision, changes []store.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, entry := range changes {
		if old, known := t.grants[t.hashes[entry.Key]]; known {
			old.revoke()
		}
		delete(t.grants, t.hashes[entry.Key])
		delete(t.hashes, entry.Key)
		if stored, err := codec.Decode[storedToken](entry.Value); err == nil && !entry.Deleted {
			valid, revoke := context.WithCancel(context.Background())
			t.hashes[entry.Key] = string(stored.Hash)
			t.grants[string(stored.Hash)] = bearer{stored.Grant, newAllowance(), store.Cond{Key: entry.Key, Rev: entry.Rev}, valid, revoke}
		}
	}
}

// bearer looks the token up by its hash, so the time that it takes says nothing about a valid token.
// The mirror may be behind, or not loaded yet, so only the store can say that a token is wrong.
func (t *tokens) bearer(ctx context.Context, authorization string) (bearer, error) {
	scheme, text, _ := strings.Cut(authorization, " ")
	token := api.Token(text)
	if !strings.EqualFold(scheme, "Bearer") || !token.WellFormed() {
		return bearer{}, errUnknownToken
	}
	hash := string(hashToken(token))
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	for {
		t.mu.RLock()
		grant, known := t.grants[hash]
		t.mu.RUnlock()
		if known {
			return grant, nil
		}
		if err := t.check(ctx, hash); err != nil {
			return bearer{}, err
		}
		if !clock.Pause(ctx, retryEvery) {
			return bearer{}, ctx.Err()
		}
	}
}

// check returns nil if the store has a token with the hash.
func (t *tokens) check(ctx context.Context, hash string) error {
	asked := time.Now()
	if err := pass(ctx, t.checking, struct{}{}); err != nil {
		return err
	}
	defer func() { <-t.checking }()
	if began := time.Now(); !t.checkedAt.After(asked) {
		pages, err := read(ctx, t.store, store.Query{Key: tokenPrefix, Prefix: true})
		if err != nil {
			return err
		}
		t.checkedAt, t.checked = began, map[string]bool{}
		for _, entry := range pages[0].Entries {
			if stored, err := codec.Decode[storedToken](entry.Value); err == nil {
				t.checked[string(stored.Hash)] = true
			}
		}
	}
	if !t.checked[hash] {
		return errUnknownToken
	}
	return nil
}

// whileValid returns a context for one request, which ends with errRevoked if the token is. The request then cannot go
// on writing to a slow reader either. Call done before the handler returns.
func (b bearer) whileValid(ctx context.Context, writer http.ResponseWriter) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	ended := make(chan struct{})
	stop := context.AfterFunc(b.valid, func() {
		defer close(ended)
		cancel(errRevoked)
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(storePatience)) // Fails if the client has gone.
	})
	return ctx, func() {
		if !stop() {
			<-ended
		}
		cancel(nil)
	}
}

// ofTenants returns the tokens that are bound to a tenant.
func (t *tokens) ofTenants() []bearer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(t.grants)), func(b bearer) bool { return b.Tenant == "" })
}

// revokeOrphans revokes those of the tokens whose tenant is gone. They were listed before the snapshot was read.
func revokeOrphans(ctx context.Context, client store.Client, tokens []bearer, snapshot *directory.Snapshot) error {
	for _, token := range tokens {
		if _, exists := snapshot.Tenant(token.Tenant); exists {
			continue
		}
		if _, err := client.Do(ctx, store.Txn{If: []store.Cond{token.stored}, Then: []store.Op{{Key: token.stored.Key, Delete: true}}}); err != nil {
			return err
		}
	}
	return nil
}

// NodeClient returns a client that may do everything, through a node or the members that it knows.
func NodeClient(node config.Node, secret keys.Secret) (*api.Client, error) {
	token, err := RootToken(secret)
	if err != nil {
		return nil, err
	}
	addresses := []string{node.Endpoint.For(ident.Admin).String()}
	for _, member := range node.Members {
		if member.Name != node.Name {
			addresses = append(addresses, member.Endpoint.For(ident.Admin).String())
		}
	}
	return api.NewClient(addresses, token)
}
