package archive

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
)

// AskList lets a test choose the member that answers.
const AskList = askList

// ProgressAt is a sink's entry as earlier releases wrote it.
func ProgressAt(serial ident.Serial) []byte {
	return codec.Encode(progress{Delivered: place{Serial: serial}})
}

// ProgressBy is the entry of a sink that has taken nothing from its sender.
func ProgressBy(sender ident.NodeName) []byte { return codec.Encode(progress{By: sender}) }

// Failing reads a sink's gauge.
func Failing(sink Sink) bool {
	registry := prometheus.NewRegistry()
	registry.MustRegister(failing.WithLabelValues(sink.Name()))
	families, err := registry.Gather()
	return err == nil && families[0].GetMetric()[0].GetGauge().GetValue() == 1
}

// ProgressIn is a sink's entry at a place in a history.
func ProgressIn(fork string, serial ident.Serial) []byte {
	return codec.Encode(progress{Delivered: place{Serial: serial}, Fork: fork})
}

// Indexed counts the waiting records that a query would not have to look at first.
func (a *Archive) Indexed() int {
	w := &a.db.Load().waiting
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.entries)
}

func (a *Archive) RefuseWrites(ctx context.Context) error {
	_, err := a.db.Load().writer.ExecContext(ctx, "PRAGMA query_only = true")
	return err
}
