package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"stayline/audit/history"
)

// Client runs the command line as an operator would, and logs each run.
type Client struct {
	Binary string
	// Configs are nodes' configuration files. With none, STAYLINE_ADMIN and STAYLINE_TOKEN name the cluster.
	Configs []string
	// Nodes serve the API, to the holder of Token.
	Nodes []netip.Addr
	Token string
	Log   *history.Log
}

// Run fills in the outcome of a command. Its Input becomes a file, which is the last argument; without Via it asks any node.
func (c Client) Run(ctx context.Context, command history.Command) history.Command {
	if command.Via == "" && len(c.Configs) > 0 {
		command.Via = c.Configs[rand.N(len(c.Configs))]
	}
	command.From = history.Now()
	output, err := c.execute(ctx, command)
	command.To = history.Now()
	if err != nil {
		command.Error = err.Error()
	}
	for line := range bytes.Lines(output) {
		if json.Valid(line) {
			command.Output = append(command.Output, line)
		}
	}
	c.Log.Add(history.History{Commands: []history.Command{command}})
	return command
}

func (c Client) execute(ctx context.Context, command history.Command) ([]byte, error) {
	args := slices.Clone(command.Args)
	if command.Input != "" {
		file, err := os.CreateTemp("", "audit-input-")
		if err != nil {
			return nil, err
		}
		defer os.Remove(file.Name())
		defer file.Close()
		if _, err := file.WriteString(command.Input); err != nil {
			return nil, err
		}
		args = append(args, file.Name())
	}
	if command.Via != "" {
		args = append(args, "--config", command.Via)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var complaint bytes.Buffer
	process := exec.CommandContext(ctx, c.Binary, args...)
	process.Stdin, process.Stderr = strings.NewReader(command.Stdin), &complaint
	output, err := process.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return output, nil
}
