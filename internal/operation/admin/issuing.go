package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision"
	"stayline/internal/store"
)

var tokenName = regexp.MustCompile(`^\w[\w.@-]{0,62}$`)

// tokensAPI issues and revokes tokens.
type tokensAPI struct {
	Secret       keys.Secret
	Store        store.Client
	provisioning *provisioningAPI
	tokens       *tokens
}

type issueInput struct {
	Key  string `header:"Idempotency-Key" doc:"A random text, the same in each copy of this request. Each copy gets the same token."`
	Body api.Grant
}

func (s *tokensAPI) issueToken(ctx context.Context, in *issueInput) (issued api.Issued, err error) {
	grant, err := in.Body.Checked()
	if err != nil {
		return issued, refuse(http.StatusUnprocessableEntity, "%v", err)
	}
	if !tokenName.MatchString(grant.Name) || grant.Name == rootName {
		return issued, refuse(http.StatusUnprocessableEntity, "a token's name is letters, digits, dots and dashes, and is not %q", rootName)
	}
	if err := s.provisioning.knownTenant(ctx, grant.Tenant); err != nil {
		return issued, err
	}
	rights := fmt.Sprintf("%q %t", grant.Tenant, grant.ReadOnly)
	if len(grant.Scopes) > 0 {
		// A node of a lower level would not see the scopes, and would let the token do more.
		if err := s.provisioning.upgrade.needs(ctx, level.Four, "a token with scopes"); err != nil {
			return issued, err
		}
		rights += fmt.Sprint(" ", grant.Scopes)
	}
	request := in.Key
	if request == "" {
		request = rand.Text()
	}
	// Only a copy of the request can make the token again from what is stored.
	tokenWith := func(salt string) api.Token {
		return api.NewToken(s.tokens.authority, s.Secret.Derive(fmt.Sprintf("issued token %q %q %s", salt, request, rights)))
	}
	grant.CreatedAt = clock.Now().UTC()
	key, salt := tokenPrefix+grant.Name, rand.Text()
	// The receipt outlives the token, so that no late copy undoes a revocation.
	id := provision.RequestID(fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "token %q %q %s", grant.Name, request, rights))))
	result, err := s.provisioning.Provisioning.Once(ctx, id, store.Txn{
		If: []store.Cond{{Key: key}}, Then: []store.Op{{Key: key, Value: codec.Encode(storedToken{grant, hashToken(tokenWith(salt)), salt})}}, Reads: []store.Query{{Key: key}},
	})
	if err == nil && grant.Tenant != "" {
		err = s.provisioning.revokeStoredOrphans(ctx, store.Query{Key: key})
	}
	if err != nil {
		return issued, err
	}
	if len(result.Pages[0].Entries) == 0 {
		return issued, refuse(http.StatusConflict, "the token of this request has been revoked; ask for another with a new Idempotency-Key")
	}
	for _, entry := range result.Pages[0].Entries {
		stored, err := codec.Decode[storedToken](entry.Value)
		if token := tokenWith(stored.Salt); err == nil && bytes.Equal(stored.Hash, hashToken(token)) {
			return api.Issued{Grant: stored.Grant, Token: token}, nil
		}
	}
	return issued, refuse(http.StatusConflict, "a token is called %s already; revoke it, or choose another name", grant.Name)
}

// revokeStoredOrphans follows both a token's issue and a tenant's deletion, so that the later of the two sees the other.
func (s *provisioningAPI) revokeStoredOrphans(ctx context.Context, among store.Query) error {
	pages, err := read(ctx, s.Store, among)
	if err != nil {
		return err
	}
	var bound []bearer
	for _, entry := range pages[0].Entries {
		if stored, err := codec.Decode[storedToken](entry.Value); err == nil && stored.Grant.Tenant != "" {
			bound = append(bound, bearer{Grant: stored.Grant, stored: store.Cond{Key: entry.Key, Rev: entry.Rev}})
		}
	}
	snapshot, err := s.latest(ctx)
	if err != nil {
		return err
	}
	return revokeOrphans(ctx, s.Store, bound, snapshot)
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
		return none{}, api.NoSuchToken(in.Name)
	}
	// A token that revokes itself would end its own request.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	_, err = s.Store.Do(ctx, store.Txn{If: []store.Cond{{Key: key, Rev: pages[0].Entries[0].Rev}}, Then: []store.Op{{Key: key, Delete: true}}})
	return none{}, err
}
