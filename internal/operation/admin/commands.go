package admin

import (
	"net/http"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
)

// Command is in the input of an operation that reads or writes whole things, of which an earlier `stayline` would drop a part.
type Command struct{ knows level.Level }

// Resolve implements huma.Resolver.
func (c *Command) Resolve(call huma.Context) []error {
	request, _ := humago.Unwrap(call)
	c.knows = api.LevelOf(request)
	return nil
}

func (c *Command) mayServe(cluster level.Level) error {
	if c.knows < cluster {
		return refuse(http.StatusConflict, "the cluster is at level %d, which this `stayline` does not know; use the command of the cluster's release", cluster)
	}
	return nil
}
