package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"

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

var tokenName = regexp.MustCompile(`^\w[\w.@-]{0,62}$`)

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
}

// bearer is whoever shows one token. The root token has no allowance, since the nodes rely on it.
type bearer struct {
	api.Grant
	allowance *allowance
	stored    store.Cond // Holds while the token is not revoked or issued anew.
}

// tokens mirrors the issued tokens, so that they work while the store has no majority.
type tokens struct {
	authority *x509.Certificate
	root      api.Token

	mu     sync.RWMutex
	hashes map[string]string // By key in the store.
	grants map[string]bearer // By hash.
}

func hashToken(token api.Token) []byte {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}

func newTokens(secret keys.Secret) (*tokens, error) {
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
		grants[string(hashToken(root))] = bearer{Grant: api.Grant{Name: rootName}}
	}
	root, err := RootToken(secret)
	return &tokens{authority: authority, root: root, hashes: map[string]string{}, grants: grants}, err
}

func (t *tokens) apply(_ store.Revision, changes []store.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, entry := range changes {
		delete(t.grants, t.hashes[entry.Key])
		delete(t.hashes, entry.Key)
		if stored, err := codec.Decode[storedToken](entry.Value); err == nil && !entry.Deleted {
			t.hashes[entry.Key], t.grants[string(stored.Hash)] = string(stored.Hash), bearer{stored.Grant, newAllowance(), store.Cond{Key: entry.Key, Rev: entry.Rev}}
		}
	}
}

// bearer looks the token up by its hash, so the time that it takes says nothing about a valid token.
func (t *tokens) bearer(authorization string) (bearer, bool) {
	scheme, token, _ := strings.Cut(authorization, " ")
	t.mu.RLock()
	defer t.mu.RUnlock()
	grant, ok := t.grants[string(hashToken(api.Token(token)))]
	return grant, ok && strings.EqualFold(scheme, "Bearer")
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

// tokensAPI issues and revokes tokens.
type tokensAPI struct {
	Store        store.Client
	provisioning *provisioningAPI
	tokens       *tokens
}

func (s *tokensAPI) issueToken(ctx context.Context, in *body[api.Grant]) (issued api.Issued, err error) {
	grant := in.Body
	if !tokenName.MatchString(grant.Name) || grant.Name == rootName {
		return issued, refuse(http.StatusUnprocessableEntity, "a token's name is letters, digits, dots and dashes, and is not %q", rootName)
	}
	if err := s.provisioning.knownTenant(ctx, grant.Tenant); err != nil {
		return issued, err
	}
	grant.CreatedAt = clock.Now().UTC()
	secret := make([]byte, api.KeySize)
	_, _ = rand.Read(secret) // Documented never to fail.
	token, key := api.NewToken(s.tokens.authority, secret), tokenPrefix+grant.Name
	value := codec.Encode(storedToken{grant, hashToken(token)})
	result, err := s.Store.Do(ctx, store.Txn{
		If: []store.Cond{{Key: key}}, Then: []store.Op{{Key: key, Value: value}}, Reads: []store.Query{{Key: key}},
	})
	if err != nil {
		return issued, err
	}
	if stored := result.Pages[0].Entries; len(stored) == 0 || !bytes.Equal(stored[0].Value, value) {
		return issued, refuse(http.StatusConflict, "a token is called %s already; revoke it, or choose another name", grant.Name)
	}
	return api.Issued{Grant: grant, Token: token}, nil
}

func (s *tokensAPI) listTokens(ctx context.Context, in *Paging) (api.Page[api.Grant], error) {
	return scanStore(ctx, s.Store, tokenPrefix, *in, func(stored storedToken) (api.Grant, bool) { return stored.Grant, true })
}

func (s *tokensAPI) revokeToken(ctx context.Context, in *named) (none, error) {
	key := tokenPrefix + in.Name
	pages, err := read(ctx, s.Store, store.Query{Key: key})
	if err != nil {
		return none{}, err
	}
	if len(pages[0].Entries) == 0 {
		return none{}, refuse(http.StatusNotFound, "no issued token is called %q", in.Name)
	}
	_, err = s.Store.Do(ctx, store.Txn{If: []store.Cond{{Key: key, Rev: pages[0].Entries[0].Rev}}, Then: []store.Op{{Key: key, Delete: true}}})
	return none{}, err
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
