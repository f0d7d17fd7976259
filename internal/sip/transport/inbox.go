package transport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/loop"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
)

const maxDatagram = 1 << 16

// inbox reads the datagrams of all sites on one goroutine, a batch from each in turn.
type inbox struct {
	// waker is an epoll in Go's poller. It watches poll only while the loop is quiet.
	waker *os.File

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
	waker, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("epoll: %w", err), unix.Close(poll))
	}
	err = errors.Join(unix.SetNonblock(waker, true), unix.EpollCtl(waker, unix.EPOLL_CTL_ADD, poll, &unix.EpollEvent{Events: unix.EPOLLIN}))
	in := &inbox{waker: os.NewFile(uintptr(waker), "epoll"), poll: poll, sites: map[int32]*site{}}
	if err = errors.Join(err, in.waker.SetReadDeadline(time.Time{})); err != nil { // That fails unless the poller has taken it.
		return nil, errors.Join(fmt.Errorf("epoll: %w", err), in.waker.Close(), unix.Close(poll))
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
	context.AfterFunc(ctx, func() { _ = in.waker.SetReadDeadline(time.Now()) })
	raw, _ := in.waker.SyscallConn() // Fails only for a nil file.
	watch := func(events uint32) {
		_ = rawconn.Control(raw, func(fd int) error { // It fails only for descriptors that are closed.
			return unix.EpollCtl(fd, unix.EPOLL_CTL_MOD, in.poll, &unix.EpollEvent{Events: events})
		})
	}
	for ctx.Err() == nil {
		_ = raw.Read(func(uintptr) bool { return in.read() || turns.Busy() }) // It fails when ctx ends.
		if turns.Busy() {
			watch(0)
			turns.Lead(ctx, in.read)
			watch(unix.EPOLLIN)
		}
	}
	_ = in.waker.Close()
	in.mu.Lock()
	defer in.mu.Unlock()
	_ = unix.Close(in.poll)
	in.poll = -1
}

// read reports whether more may wait.
func (in *inbox) read() (more bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(in.poll), uintptr(unsafe.Pointer(&in.ready)), uintptr(len(in.ready)), 0, 0, 0)
	if errno != 0 {
		return errno == unix.EINTR
	}
	count := int(n)
	for _, event := range in.ready[:count] {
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
