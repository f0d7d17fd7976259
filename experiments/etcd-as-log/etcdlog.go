package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/wire"
)

// etcd as a log, at its best: it takes no snapshots, never has to delete a key, and does not survive a fault.
const (
	logPrefix = "log/"
	// ring is how many keys a writer uses in turn.
	ring                  = 64
	resultsPath wire.Path = "/experiment/results"
)

// follower applies the log on one member, and sends each writer that asked its results.
type follower struct{ writers sync.Map }

func followEtcdLog(ctx context.Context, root *etcd.Client) *follower {
	f, state := &follower{}, ledger.New()
	state.Fork(1, "experiment")
	go func() {
		for clock.Pause(ctx, 100*time.Millisecond) { // It fails until the store is founded.
			_ = root.History(ctx, logPrefix, 1, func(entry store.Entry) error {
				batch, err := wire.Unpack(nil, entry.Value)
				if err != nil {
					return err
				}
				result := state.Apply(replica.Index(entry.Rev), batch)
				writer, err := strconv.ParseUint(entry.Key[len(logPrefix):][:4], 16, 64)
				if outbox, asked := f.writers.Load(writer); asked {
					outbox.(wire.Outbox).Add(wire.Frame{Kind: wire.Result, Body: result})
				}
				return err
			})
		}
	}()
	return f
}

func (f *follower) serve(mux *http.ServeMux) {
	mux.HandleFunc("GET "+string(resultsPath), func(w http.ResponseWriter, _ *http.Request) {
		conn, err := wire.Accept(w)
		if err != nil {
			return
		}
		if hello, err := conn.Read(); err == nil {
			outbox := wire.NewOutbox()
			f.writers.Store(hello.ID, outbox)
			outbox.Add(hello)
			outbox.Drain(context.Background(), conn)
		}
	})
}

// etcdLog is a replica.Log that only proposes.
type etcdLog struct {
	replica.Log
	session store.Session
	writer  uint64
	waiting chan func([]byte, error)

	mu   sync.Mutex
	sent int
}

func dialEtcdLog(ctx context.Context, root *etcd.Client, writer uint64) (*etcdLog, error) {
	if _, err := root.Do(ctx, store.Txn{Then: []store.Op{{Key: store.WriterKey(ident.Incarnation(writer))}}}); err != nil {
		return nil, err
	}
	members := root.Members()
	conn, err := wire.NewDialer(root.Self().Endpoint, root.TLS()).Dial(ctx, members[int(writer)%len(members)].Endpoint, resultsPath)
	if err != nil {
		return nil, err
	}
	err = conn.Send(wire.Frame{Kind: wire.Hello, ID: writer})
	if _, failed := conn.Read(); err != nil || failed != nil {
		return nil, errors.Join(err, failed)
	}
	l := &etcdLog{session: root.Session(ctx, ident.Incarnation(writer)), writer: writer, waiting: make(chan func([]byte, error), ring)}
	go func() {
		for frame, err := conn.Read(); err == nil; frame, err = conn.Read() {
			(<-l.waiting)(frame.Body, nil)
		}
	}()
	return l, nil
}

func (l *etcdLog) Propose(_ context.Context, batch []byte, _ bool, done func([]byte, error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent++
	l.waiting <- done
	key := fmt.Sprintf("%s%04x/%d", logPrefix, l.writer, l.sent%ring)
	l.session.Submit(store.Txn{Then: []store.Op{{Key: key, Value: wire.Pack(batch)}}}, func(store.Result) {})
}
