package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
	"stayline/internal/operation/setup"
)

// clusterFlags gives a command the flags that name a cluster, and returns the way to reach it.
func clusterFlags(cmd *cobra.Command) func() (*api.Client, error) {
	flags := cmd.PersistentFlags()
	dir := flags.String("dir", "", "the folder of a local cluster")
	addresses := flags.String("admin", "", "nodes to ask, as HOST[:PORT],... (default $STAYLINE_ADMIN)")
	tokenFile := flags.String("token-file", "", "a file that holds the token (default: the token in $STAYLINE_TOKEN)")
	nodeFile := flags.String("config", setup.InstalledConfig, "a node's configuration, used when neither --dir nor --admin is given")
	cmd.MarkFlagsMutuallyExclusive("dir", "admin", "config")
	return func() (client *api.Client, err error) {
		switch remote := cmp.Or(*addresses, os.Getenv("STAYLINE_ADMIN")); {
		case *dir != "":
			var cluster *localcluster.Cluster
			if cluster, err = localcluster.Open(*dir); err == nil {
				client = cluster.Client()
			}
		case remote != "" && !flags.Changed("config"):
			client, err = remoteClient(remote, *tokenFile)
			return client, badInput(err)
		default:
			if _, err := os.Stat(*nodeFile); errors.Is(err, fs.ErrNotExist) && !flags.Changed("config") {
				return nil, badInput(errors.New("name a cluster with --dir, or with --admin and a token"))
			}
			_, _, client, err = openNode(*nodeFile)
		}
		if err == nil && *tokenFile != "" {
			client, err = remoteClient(strings.Join(client.Addresses(), ","), *tokenFile)
		}
		return client, badInput(err)
	}
}

func remoteClient(list, tokenFile string) (*api.Client, error) {
	token := os.Getenv("STAYLINE_TOKEN")
	if tokenFile != "" {
		text, err := os.ReadFile(tokenFile)
		if err != nil {
			return nil, err
		}
		token = string(text)
	}
	if token == "" {
		return nil, errors.New("give a token in STAYLINE_TOKEN or --token-file; `stayline token create NAME` on a node makes one")
	}
	var addresses []string
	for address := range strings.SplitSeq(list, ",") {
		addresses = append(addresses, adminAddress(address))
	}
	return api.NewClient(addresses, api.Token(strings.TrimSpace(token)))
}

func adminAddress(address string) string {
	address = strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(address), "https://"), "/")
	if _, _, err := net.SplitHostPort(address); err != nil {
		return net.JoinHostPort(address, strconv.Itoa(config.DefaultPort+int(ident.Admin)))
	}
	return address
}

// openNode reads a node's files, and returns a client that may do everything.
func openNode(path string) (node config.Node, secret keys.Secret, client *api.Client, err error) {
	if node, err = config.Load(path); err != nil {
		return node, secret, nil, err
	}
	if secret, err = keys.Load(node.SecretFile); err != nil {
		return node, secret, nil, err
	}
	client, err = admin.NodeClient(node, secret)
	return node, secret, client, err
}

// clusterCommand adds a command that talks to a cluster.
func clusterCommand(parent, cmd *cobra.Command, run func(cmd *cobra.Command, client *api.Client, args []string) error) *cobra.Command {
	connect := clusterFlags(cmd)
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := connect()
		if err != nil {
			return err
		}
		defer client.Close()
		return run(cmd, client, args)
	}
	parent.AddCommand(cmd)
	return cmd
}

// printLines writes one JSON object a line.
func printLines[T any](out io.Writer, items iter.Seq2[T, error]) error {
	buffered := bufio.NewWriter(out)
	lines := json.NewEncoder(buffered)
	lines.SetEscapeHTML(false)
	for item, err := range items {
		if err == nil {
			err = lines.Encode(item)
		}
		if err != nil {
			return errors.Join(err, buffered.Flush())
		}
	}
	return buffered.Flush()
}

// rowsPerBlock is how many rows are aligned together, so that a long table needs little memory.
const rowsPerBlock = 5000

// printTable writes aligned columns under a heading of names separated by spaces.
func printTable[T any](out io.Writer, heading string, items iter.Seq2[T, error], row func(T) []any) error {
	buffered := bufio.NewWriter(out)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(heading, " ", "\t"))
	rows := 0
	for item, err := range items {
		if err != nil {
			return err
		}
		var cells []string
		for _, cell := range row(item) {
			cells = append(cells, cmp.Or(printable(fmt.Sprint(cell)), "-"))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
		if rows++; rows%rowsPerBlock == 0 {
			_ = table.Flush() // A failure stays in buffered.
		}
	}
	return errors.Join(table.Flush(), buffered.Flush())
}

// printable keeps a caller's text from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

func each[T any](items []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}
