package voter

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/queue"
	"stayline/internal/cluster"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/wire"
)

const (
	redialAfter  = 25 * time.Millisecond
	linkPatience = time.Second
	// snapshotPatience gives up on a member that takes no more of a snapshot.
	snapshotPatience = 10 * time.Second
	// maxQueued messages wait for a member. Raft sends again what is dropped.
	maxQueued = 2 * maxInflightAppends
)

// links sends to the other members, on one connection to each. The core's lock guards it.
type links struct {
	appended atomic.Int64 // The bytes of all entries that this member has added to its log.
	core     *core
	config   Config
	spawn    func(func(context.Context)) bool
	to       map[quorum.ID]*link
}

type link struct {
	member        cluster.Member
	messages      *queue.Queue[*raftpb.Message]
	ctx           context.Context
	cancel        context.CancelFunc
	heard, probed time.Time
	conn          atomic.Pointer[wire.Conn] // nil between connections.
}

func newLinks(c *core, config Config, spawn func(func(context.Context)) bool) *links {
	return &links{core: c, config: config, spawn: spawn, to: map[quorum.ID]*link{}}
}

// open returns the link to a member, which a learner knows only from its greeting.
func (ls *links) open(s quorum.Seat) *link {
	l := ls.to[s.ID]
	if l == nil {
		l = &link{member: s.Member, messages: queue.New[*raftpb.Message]()}
		l.ctx, l.cancel = context.WithCancel(context.Background())
		ls.to[s.ID] = l
		ls.spawn(func(ctx context.Context) {
			defer context.AfterFunc(ctx, l.cancel)()
			ls.keep(l, s.ID)
		})
	}
	return l
}

// connect opens the links that an election would need, before it does.
func (ls *links) connect(seats []quorum.Seat) {
	for _, s := range seats {
		if s.ID != ls.core.self.ID {
			ls.open(s)
		}
	}
}

func (ls *links) drop(removed []quorum.ID) {
	for _, id := range removed {
		if l := ls.to[id]; l != nil {
			l.cancel()
			delete(ls.to, id)
		}
	}
}

func (ls *links) heardWithin(id quorum.ID, age time.Duration) bool {
	l := ls.to[id]
	return l != nil && time.Since(l.heard) < age
}

// probeDue lets an append without entries through now and then. Raft finds out by these that others were lost.
func (ls *links) probeDue(id quorum.ID) bool {
	l := ls.to[id]
	if l == nil || time.Since(l.probed) < Heartbeat {
		return false
	}
	l.probed = time.Now()
	return true
}

func (ls *links) send(m *raftpb.Message) {
	switch l := ls.to[quorum.ID(m.GetTo())]; {
	case l == nil:
	case m.GetType() == raftpb.MsgSnap:
		ls.spawn(func(context.Context) { ls.sendSnapshot(l, m) })
	default:
		l.messages.Add(m, maxQueued)
	}
}

func (ls *links) dial(l *link, path wire.Path) (*wire.Conn, error) {
	conn, err := ls.config.Dialer.Dial(l.ctx, l.member.Endpoint, path)
	if err == nil {
		conn.MarkBulk()
		conn.Write(wire.Frame{Kind: wire.Hello, Body: codec.Encode(ls.core.self)})
	}
	return conn, err
}

func (ls *links) keep(l *link, id quorum.ID) {
	for pause := time.Duration(0); clock.Pause(l.ctx, pause); {
		pause = min(pause+redialAfter, 4*redialAfter)
		if conn, err := ls.dial(l, wire.PeerPath); err == nil {
			_ = l.stream(conn, ls.newAllowance()) // Whatever ended it, the answer is another.
			pause = redialAfter
		}
		l.messages.Take(nil)
		ls.core.drive(func(node *raft.RawNode) { node.ReportUnreachable(uint64(id)) })
	}
}

func (l *link) stream(conn *wire.Conn, keepingUp allowance) error {
	defer conn.Close()
	defer context.AfterFunc(l.ctx, conn.Close)()
	if err := errors.Join(conn.GiveUpAfter(linkPatience), conn.Send()); err != nil {
		return err
	}
	conn.Widen(mostWindow)
	l.conn.Store(conn)
	defer l.conn.Store(nil)
	pacer := wire.NewPacer(conn)
	defer pacer.Close()
	warming := newWarming()
	defer warming.timer.Stop()
	var body []byte
	for messages := []*raftpb.Message(nil); ; clear(messages) {
		select {
		case <-pacer.Ended():
			return io.EOF
		case <-l.messages.Ready():
			messages = l.messages.Take(messages)
			warming.putOff()
		case <-warming.timer.C:
			messages = messages[:0]
			if padding := warming.next(conn.Flow()); padding != nil {
				messages = append(messages, padding)
			}
		}
		for _, m := range messages {
			var err error
			if body, err = (proto.MarshalOptions{}).MarshalAppend(body[:0], m); err != nil {
				return err
			}
			if frame := (wire.Frame{Kind: wire.Raft, Body: body}); keepingUp.spend(len(body)) || !catchesUp(m) || keepingUp.halted() {
				conn.Write(frame)
			} else if err := pacer.Write(l.ctx, frame); err != nil {
				return err
			}
		}
		if err := conn.Send(); err != nil {
			return err
		}
	}
}

// maxAllowance bounds what a member that keeps up can save. What the log grows during one wait for the pacer counts
// in full, since that wait is as long as the member is far.
const maxAllowance = 2 << 20

// allowance lets a member that is behind be sent half as much again as the log grows, whatever the pacer thinks of the
// link. A member that keeps up costs the link nearly as much, and one that got less would never catch up.
type allowance struct {
	appended      *atomic.Int64
	counted, left int64
	// halted reports whether all writes wait for a member to catch up. The pacer then has nothing to protect.
	halted func() bool
}

func (ls *links) newAllowance() allowance {
	return allowance{appended: &ls.appended, counted: ls.appended.Load(), halted: ls.halted}
}

func (ls *links) halted() (halted bool) {
	ls.core.drive(func(node *raft.RawNode) {
		halted = lacksMajority(node, func(id quorum.ID) bool { return id == ls.core.self.ID || ls.heardWithin(id, 6*Heartbeat) })
	})
	return halted
}

// lacksMajority reports whether too few of a leader's voters both answer and have all that is committed.
func lacksMajority(node *raft.RawNode, answers func(quorum.ID) bool) bool {
	commit, lead := node.BasicStatus().GetCommit(), 0
	node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		switch {
		case kind == raft.ProgressTypeLearner:
		case answers(quorum.ID(id)) && (progress.Match >= commit || id == node.BasicStatus().ID):
			lead++
		default:
			lead--
		}
	})
	return lead <= 0
}

func (a *allowance) spend(bytes int) bool {
	appended := a.appended.Load()
	earned := (appended - a.counted) * 3 / 2
	a.counted, a.left = appended, min(a.left+earned, max(maxAllowance, a.left, earned))
	if a.left <= 0 {
		return false
	}
	a.left -= int64(bytes)
	return true
}

// catchesUp reports whether a message is a full one of entries that a majority has already.
func catchesUp(m *raftpb.Message) bool {
	return len(m.Entries) > 0 && m.GetIndex()+uint64(len(m.Entries)) < m.GetCommit()
}

// sendSnapshot uses a connection of its own, so that heartbeats go on.
func (ls *links) sendSnapshot(l *link, m *raftpb.Message) {
	outcome := raft.SnapshotFinish
	if err := ls.streamSnapshot(l, m); err != nil && l.ctx.Err() == nil {
		ls.config.Log.Warn("a snapshot of the ledger could not be sent", "member", l.member.Name, "err", err)
		clock.Pause(l.ctx, snapshotRetry)
		outcome = raft.SnapshotFailure
	}
	ls.core.drive(func(node *raft.RawNode) { node.ReportSnapshot(m.GetTo(), outcome) })
}

func (ls *links) streamSnapshot(l *link, m *raftpb.Message) error {
	message, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	file, err := ls.config.Disk.Snapshots.Open(m.Snapshot.Metadata.GetIndex())
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	conn, err := ls.dial(l, wire.SnapshotPath)
	if err != nil {
		return err
	}
	defer context.AfterFunc(l.ctx, conn.Close)()
	if err := conn.GiveUpAfter(snapshotPatience); err != nil {
		conn.Close()
		return err
	}
	conn.Write(wire.Frame{Kind: wire.Raft, Body: message})
	return sendFile(l.ctx, conn, file, ls.newAllowance())
}

// sendFile closes the connection. A snapshot that went slower than the log grows could be too old on arrival, every time.
func sendFile(ctx context.Context, conn *wire.Conn, file io.Reader, keepingUp allowance) error {
	pacer := wire.NewPacer(conn)
	defer pacer.Close()
	for chunk := make([]byte, wire.ChunkSize); ; {
		size, err := file.Read(chunk)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if frame := (wire.Frame{Kind: wire.Chunk, Body: chunk[:size]}); keepingUp.spend(size) || keepingUp.halted() {
			err = conn.Send(frame)
		} else {
			err = pacer.Write(ctx, frame)
		}
		if err != nil {
			return err
		}
		if size == 0 {
			return pacer.Echo()
		}
	}
}
