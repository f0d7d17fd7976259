package harness

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"sync"
)

// logPipe carries a process's log to its file, except while it is blocked.
type logPipe struct {
	in      *os.File
	file    io.Writer
	blocked sync.RWMutex
}

// pipeLog puts a pipe between a command and its log. The caller closes in when the process has gone.
func pipeLog(cmd *exec.Cmd, path string) (*logPipe, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	out, in, err := os.Pipe()
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	p := &logPipe{in: in, file: file}
	cmd.Stdout, cmd.Stderr = in, in
	go func() {
		defer out.Close()
		defer file.Close()
		_, _ = io.Copy(p, out) // A log that is cut short shows in the verdict.
	}()
	return p, nil
}

func (p *logPipe) Write(text []byte) (int, error) {
	p.blocked.RLock()
	defer p.blocked.RUnlock()
	return p.file.Write(text)
}

// blockLogs stops reading the nodes' logs, and fills their pipes with empty lines.
func blockLogs(nodes []*node) injection {
	const overflow = 256 << 10
	var pipes []*logPipe
	for _, n := range nodes {
		p := n.process.log
		p.blocked.Lock()
		pipes = append(pipes, p)
		go func() { _, _ = p.in.Write(bytes.Repeat([]byte{'\n'}, overflow)) }() // It fails only if the node has gone.
	}
	return injection{undo: func() error {
		for _, p := range pipes {
			p.blocked.Unlock()
		}
		return nil
	}}
}
