package sink

import (
	"context"
	"fmt"

	"stayline/internal/base/config"
	"stayline/internal/records/archive"
	"stayline/internal/store"
)

// Open returns the sinks that a node's configuration names. They work until ctx ends.
func Open(ctx context.Context, settings config.Records, client store.Client) ([]archive.Sink, error) {
	var sinks []archive.Sink
	for _, kind := range []struct {
		file string
		open func(secret string) (archive.Sink, error)
	}{
		{settings.PostgresURLFile, func(url string) (archive.Sink, error) { return NewPostgres(url) }},
		{settings.WebhookSecretFile, func(secret string) (archive.Sink, error) { return NewWebhook(ctx, settings.WebhookURL, secret, client) }},
	} {
		if kind.file == "" {
			continue
		}
		secret, err := config.ReadSecret(kind.file)
		if err != nil {
			return nil, err
		}
		sink, err := kind.open(secret)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", kind.file, err)
		}
		sinks = append(sinks, sink)
	}
	return sinks, nil
}
