package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

var (
	errBroken      = errors.New("the store's disk cannot be used")
	errCannotStart = errors.New("the member cannot start")
	errReadAgain   = errors.New("the disk must be read again")
	errStopped     = errors.New("the member does not run")
	errRemoved     = errors.New("the other members have removed this one")
)

// failure catches what etcd would end the process for: it logs each such error at the level Panic or Fatal.
// The goroutine that met it is parked for good, with its locks, so that nothing of that server goes on
// from a write that failed.
type failure struct {
	once     sync.Once
	happened chan struct{}
	cause    error
}

func newFailure() *failure { return &failure{happened: make(chan struct{})} }

// OnWrite implements zapcore.CheckWriteHook.
func (f *failure) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	f.once.Do(func() {
		f.cause = fmt.Errorf("%w: %s", errBroken, entry.Message)
		close(f.happened)
	})
	select {}
}

func (f *failure) err() error {
	select {
	case <-f.happened:
		return f.cause
	default:
		return nil
	}
}

// guard runs a call into etcd, and returns early if etcd fails.
func (f *failure) guard(call func() error) error {
	done := make(chan error, 1)
	go func() {
		// etcd also panics without a word, at some values that it cannot decode.
		defer func() {
			if problem := recover(); problem != nil {
				done <- fmt.Errorf("%w: %v", errBroken, problem)
			}
		}()
		done <- call()
	}()
	select {
	case err := <-done:
		return err
	case <-f.happened:
		return f.cause
	}
}

func (f *failure) logger(log *slog.Logger) *zap.Logger {
	return zap.New(logCore{log.With("part", "etcd")}, zap.WithFatalHook(f), zap.WithPanicHook(f))
}

// logCore passes etcd's log to ours. Its warnings are routine while any member is down, so they are debug lines.
type logCore struct{ log *slog.Logger }

func slogLevel(of zapcore.Level) slog.Level {
	if of >= zapcore.DPanicLevel {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func (c logCore) Enabled(of zapcore.Level) bool {
	return of >= zapcore.InfoLevel && c.log.Enabled(context.Background(), slogLevel(of))
}

func (c logCore) With(fields []zapcore.Field) zapcore.Core {
	return logCore{c.log.With(attributes(fields)...)}
}

func (c logCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c logCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.log.Log(context.Background(), slogLevel(entry.Level), entry.Message, attributes(fields)...)
	return nil
}

func (logCore) Sync() error { return nil }

func attributes(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	var all []any
	for _, field := range fields {
		field.AddTo(encoder)
		all = append(all, slog.Any(field.Key, encoder.Fields[field.Key]))
	}
	return all
}
