package admin

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"stayline/internal/provision/directory"
)

// preconditions are those of a write (RFC 9110 §13.1). Each is a list of entity tags, or "*".
type preconditions struct{ ifMatch, ifNoneMatch string }

type preconditionsKey struct{}

// takePreconditions lets an operation check them with provisioningAPI.unchanged.
func takePreconditions(operation *huma.Operation) {
	header := func(name, description string) *huma.Param {
		return &huma.Param{Name: name, In: "header", Description: description, Schema: &huma.Schema{Type: huma.TypeString}}
	}
	operation.Parameters = []*huma.Param{
		header("If-Match", "The ETag of a GET. The answer is 412 if the thing has changed since."),
		header("If-None-Match", "With *, the answer is 412 if the thing exists."),
	}
	operation.Middlewares = append(operation.Middlewares, func(call huma.Context, next func(huma.Context)) {
		next(huma.WithValue(call, preconditionsKey{}, preconditions{call.Header("If-Match"), call.Header("If-None-Match")}))
	})
}

// entityTag is the same on every node, and "" for a thing that does not exist. It changes with a password or PIN too,
// so it is keyed: a reader could otherwise try every PIN against it.
func (s *provisioningAPI) entityTag(snapshot *directory.Snapshot, ref directory.Ref) string {
	stored := snapshot.Stored(ref)
	if stored == nil {
		return ""
	}
	mac := hmac.New(sha256.New, s.Secret.Derive("entity tags"))
	mac.Write(fmt.Appendf(nil, "%q%s", ref, stored))
	return fmt.Sprintf(`"%x"`, mac.Sum(nil)[:16])
}

// unchanged checks the request's preconditions against the version that its write would change.
func (s *provisioningAPI) unchanged(ctx context.Context, snapshot *directory.Snapshot, ref directory.Ref) error {
	if parking, exists := snapshot.Parking(ref.Tenant); exists && ref.Kind == directory.KindParking {
		ref.Name = parking.Extension // A tenant has one, which another would replace.
	}
	given, tag := ctx.Value(preconditionsKey{}).(preconditions), s.entityTag(snapshot, ref)
	switch {
	case given.ifMatch != "" && !listsTag(given.ifMatch, tag):
		return refuse(http.StatusPreconditionFailed, "%s was changed or deleted after you read it", ref)
	case listsTag(strings.ReplaceAll(given.ifNoneMatch, "W/", ""), tag):
		return refuse(http.StatusPreconditionFailed, "%s exists already", ref)
	}
	return nil
}

func listsTag(list, tag string) bool {
	for listed := range strings.SplitSeq(list, ",") {
		if listed = strings.TrimSpace(listed); tag != "" && (listed == tag || listed == "*") {
			return true
		}
	}
	return false
}
