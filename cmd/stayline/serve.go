package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"stayline/internal/base/config"
	"stayline/internal/node"
)

func init() {
	var path, level string
	serve := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run one node",
		Long:  "Run one node. SIGTERM drains it first; SIGINT, or a second SIGTERM, stops it at once and survivors take over.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var options slog.HandlerOptions
			var threshold slog.Level
			if err := threshold.UnmarshalText([]byte(level)); err != nil {
				return badInput(err)
			}
			options.Level = threshold
			cfg, err := config.Load(path)
			if err != nil {
				return badInput(err)
			}
			ctx, leave := serveSignals(cmd.Context())
			return node.Run(ctx, cfg, leave, slog.New(slog.NewJSONHandler(os.Stderr, &options)).With("node", cfg.Name))
		},
	}
	serve.Flags().StringVar(&path, "config", "", "the node's configuration file")
	serve.Flags().StringVar(&level, "log-level", "info", "debug, info, warn or error")
	_ = serve.MarkFlagRequired("config")
	root.AddCommand(serve)
}

// serveSignals closes leave on a first SIGTERM, and ends the context on any other signal.
func serveSignals(parent context.Context) (context.Context, <-chan struct{}) {
	ctx, stop := context.WithCancel(context.WithoutCancel(parent))
	leave := make(chan struct{})
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	if parent.Err() != nil {
		stop()
	}
	go func() {
		defer stop()
		defer signal.Stop(signals)
		if <-signals == syscall.SIGTERM {
			close(leave)
			<-signals
		}
	}()
	return ctx, leave
}
