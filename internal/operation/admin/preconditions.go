package admin

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"stayline/internal/provision/directory"
)

// preconditions are those of a write (RFC 9110 §13.1). Each header is a list of entity tags, or "*".
type preconditions struct {
	ifMatch, ifNoneMatch string
	required             bool
}

type preconditionsKey struct{}

// takePreconditions lets an operation check them with provisioningAPI.unchanged.
func takePreconditions(operation *huma.Operation) {
	const conditional = "conditional"
	header := func(name, description string) *huma.Param {
		return &huma.Param{Name: name, In: "header", Description: description, Schema: &huma.Schema{Type: huma.TypeString}}
	}
	operation.Parameters = []*huma.Param{
		header("If-Match", "The ETag of a GET. The answer is 412 if the thing has changed since."),
		header("If-None-Match", "With *, the answer is 412 if the thing exists."),
		{
			Name: conditional, In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean},
			Description: "The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.",
		},
	}
	operation.Middlewares = append(operation.Middlewares, func(call huma.Context, next func(huma.Context)) {
		request, _ := humago.Unwrap(call)
		query := request.URL.Query()
		given := preconditions{call.Header("If-Match"), call.Header("If-None-Match"), query.Has(conditional) && query.Get(conditional) != "false"}
		if _, err := strconv.ParseBool(query.Get(conditional)); err == nil {
			query.Del(conditional) // The library refuses what the operation's input lacks.
		}
		request.URL.RawQuery = query.Encode()
		next(huma.WithValue(call, preconditionsKey{}, given))
	})
}

// tagsOf returns a text's tag at this node, and then that at a node which is at another step of a change of the secret.
// Tags are keyed, since a reader could otherwise try every PIN against one.
func (s *provisioningAPI) tagsOf(text []byte) (tags []string) {
	for _, secret := range s.Secret.Accepted() {
		mac := hmac.New(sha256.New, secret.Derive("entity tags"))
		mac.Write(text)
		tags = append(tags, fmt.Sprintf(`"%x"`, mac.Sum(nil)[:16]))
	}
	return tags
}

// entityTag is "" for a thing that does not exist. It changes with a password or PIN too.
func (s *provisioningAPI) entityTag(snapshot *directory.Snapshot, ref directory.Ref) string {
	return cmp.Or(s.entityTags(snapshot, ref)...)
}

func (s *provisioningAPI) entityTags(snapshot *directory.Snapshot, ref directory.Ref) []string {
	stored := snapshot.Stored(ref)
	if stored == nil {
		return nil
	}
	text := fmt.Appendf(nil, "%q%s", ref, stored)
	if deleted, deletions := snapshot.DeletedAt(snapshot.Owner(ref)), snapshot.Deletions(ref); !deleted.IsZero() || deletions > 0 {
		text = fmt.Appendf(text, " %d %d", deleted.UnixMilli(), deletions) // A namesake has other tags.
	}
	return s.tagsOf(text)
}

// unchanged checks the request's preconditions against the version that its write would change.
func (s *provisioningAPI) unchanged(ctx context.Context, snapshot *directory.Snapshot, ref directory.Ref) error {
	if parking, exists := snapshot.Parking(ref.Tenant); exists && ref.Kind == directory.KindParking {
		ref.Name = parking.Extension // A tenant has one, which another would replace.
	}
	given, tags := ctx.Value(preconditionsKey{}).(preconditions), s.entityTags(snapshot, ref)
	switch {
	case given == preconditions{required: true}:
		return refuse(http.StatusPreconditionRequired, "the request has neither If-Match nor If-None-Match")
	case given.ifMatch != "" && !listsTag(given.ifMatch, tags):
		return refuse(http.StatusPreconditionFailed, "%s was changed or deleted after you read it", ref)
	case listsTag(strings.ReplaceAll(given.ifNoneMatch, "W/", ""), tags):
		return refuse(http.StatusPreconditionFailed, "%s exists already", ref)
	}
	return nil
}

func listsTag(list string, tags []string) bool {
	for listed := range strings.SplitSeq(list, ",") {
		if listed = strings.TrimSpace(listed); len(tags) > 0 && (slices.Contains(tags, listed) || listed == "*") {
			return true
		}
	}
	return false
}
