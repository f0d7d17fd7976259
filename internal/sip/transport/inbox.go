package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/loop"
	"stayline/internal/base/priority"
	"stayline/internal/sip"
)

const maxDatagram = 1 << 16

// inbox reads the datagrams of all sites on one goroutine, a batch from each in turn.
type inbox struct {
	bell *priority.Bell

	mu    sync.Mutex
	poll  int // An epoll of the sites' sockets, or -1 once the inbox has ended.
	sites map[int32]*site

	// Only run uses these.
	ready    [64]unix.EpollEvent
	batch    batch
	data     [batchSize][]byte
	controls [batchSize][]byte
}

func newInbox() (*inbox, error) {
	poll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll: %w", err)
	}
	in := &inbox{poll: poll, sites: map[int32]*site{}}
	if in.bell, err = priority.NewBell(poll); err != nil {
		return nil, errors.Join(err, unix.Close(poll))
	}
	for i := range batchSize {
		in.data[i], in.controls[i] = make([]byte, maxDatagram), make([]byte, stampSize)
		in.batch.set(i, in.data[i], in.controls[i])
	}
	return in, nil
}

// add begins to read a site's socket.
func (in *inbox) add(s *site) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	return s.udp.use(func(fd int) error {
		in.sites[int32(fd)] = s
		return unix.EpollCtl(in.poll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
	})
}

// drop closes a site's socket, unless that has been done.
func (in *inbox) drop(s *site) {
	in.mu.Lock()
	defer in.mu.Unlock()
	_ = s.udp.use(func(fd int) error {
		delete(in.sites, int32(fd))
		return unix.EpollCtl(in.poll, unix.EPOLL_CTL_DEL, fd, nil) // A child that is being started may have the socket too.
	})
	s.udp.close()
}

func (in *inbox) run(ctx context.Context, turns *loop.Turns) {
	context.AfterFunc(ctx, in.bell.Ring)
	for more := false; ctx.Err() == nil; {
		if !more {
			in.bell.Wait(nil)
		}
		more = in.read()
		turns.Lead(ctx, in.read)
	}
	in.bell.Close()
	in.mu.Lock()
	defer in.mu.Unlock()
	_ = unix.Close(in.poll)
	in.poll = -1
}

// read reports whether more may wait.
func (in *inbox) read() (more bool) {
	count, _ := unix.EpollWait(in.poll, in.ready[:], 0) // It fails only at a signal.
	for _, event := range in.ready[:max(count, 0)] {
		in.mu.Lock()
		s := in.sites[event.Fd]
		in.mu.Unlock()
		if s != nil && in.readSite(s) == batchSize {
			more = true
		}
	}
	return more || count == len(in.ready)
}

func (in *inbox) readSite(s *site) (count int) {
	_ = s.udp.use(func(fd int) (err error) {
		count, err = in.batch.transfer(unix.SYS_RECVMMSG, fd, batchSize)
		return err
	})
	// One reading gives both the age and the date, so that a pause here cannot come between them.
	read, boot := time.Now(), clock.BootNow()
	now := clock.Node.At(read)
	for i := range count {
		h, from := &in.batch.headers[i], in.batch.peers[i].get()
		data, at := in.data[i][:h.length], now.Add(-s.stamps.age(stampIn(in.controls[i][:h.Controllen]), read, boot))
		in.batch.set(i, in.data[i], in.controls[i])
		s.mu.Lock()
		s.heard.Put(from, now)
		s.mu.Unlock()
		if answer, is := answerKeepAlive(data, from); !is {
			s.t.admitDatagram(data, sip.Flow{Local: s.local, Remote: from}, at)
		} else if answer != nil {
			s.sendDatagram(from, answer, maxOutgoing/sip.ReplyShare)
		}
	}
	return count
}
