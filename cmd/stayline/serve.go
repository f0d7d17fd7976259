package main

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"stayline/internal/base/config"
	"stayline/internal/base/logbuffer"
	"stayline/internal/node"
	"stayline/internal/operation/doctor"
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
			// A file that cannot be read may yet appear, so only what is wrong in one keeps the node from being restarted.
			if err := doctor.CheckContents(cfg); err != nil && !errors.As(err, new(*fs.PathError)) {
				return badInput(err)
			}
			ctx, leave := serveSignals(cmd.Context())
			// Go would end the process when the reader of its standard error has gone.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			out := logbuffer.New(os.Stderr)
			defer out.Close(time.Second)
			log := slog.New(slog.NewJSONHandler(out, &options)).With("node", cfg.Name)
			slog.SetDefault(log) // Libraries would write to standard error themselves.
			grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(log.Handler(), slog.LevelError).Writer()))
			return node.Run(ctx, cfg, leave, log)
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
