package admin

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/danielgtaylor/huma/v2"
)

type profileInput struct {
	Kind string `path:"kind" enum:"cpu,heap,goroutine" doc:"A cpu profile takes 30 s."`
}

func profile(ctx context.Context, in *profileInput) (*huma.StreamResponse, error) {
	if in.Kind == "cpu" {
		return plain(http.HandlerFunc(pprof.Profile))(ctx, nil)
	}
	return plain(pprof.Handler(in.Kind))(ctx, nil)
}
