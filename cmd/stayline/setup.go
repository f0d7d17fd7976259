package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/setup"
)

func init() { root.AddCommand(initCommand(), inviteCommand(), joinCommand()) }

func machineFlags(cmd *cobra.Command) *setup.Options {
	var o setup.Options
	cmd.Flags().StringSliceVar(&o.Addresses, "addresses", nil, "spare IP addresses or ranges for phones to use, dealt out to the machines")
	cmd.Flags().StringVar(&o.Hook, "hook", "", "the program that moves an address, where ARP cannot")
	cmd.Flags().Uint32Var(&o.BGP.AS, "bgp-as", 0, "move the addresses by BGP, with this AS number for the cluster")
	cmd.Flags().Uint32Var(&o.BGP.PeerAS, "bgp-peer-as", 0, "the AS number of the routers")
	cmd.Flags().Func("bgp-peers", "the routers of all the machines, as IP,...; each machine takes those on its subnet", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			peer, err := netip.ParseAddr(text)
			if err != nil {
				return fmt.Errorf("%q is not an IP address", text)
			}
			o.BGP.Peers = append(o.BGP.Peers, peer)
		}
		return nil
	})
	cmd.Flags().StringVar(&o.BGP.PasswordFile, "bgp-password-file", "", "where each machine keeps the sessions' password")
	cmd.Flags().BoolVar(&o.Fixed, "fixed", false, "serve on each machine's own address, which does not move")
	cmd.Flags().BoolVar(&o.MembersOnly, "members-only", false, "the machines keep the store and carry no calls")
	return &o
}

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init [NAME=]IP...", Short: "Found a cluster of this machine and others, and print their invitation", Args: cobra.MinimumNArgs(1),
		Example: "  stayline init 10.0.0.1 10.0.0.2 10.0.0.3 --addresses 10.0.0.101-10.0.0.106",
	}
	options, install := machineFlags(cmd), installFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, machines []string) error {
		options.Machines = machines
		nodes, err := setup.Found(*options)
		if err != nil {
			return badInput(err)
		}
		invitation := setup.Invitation{Secret: keys.NewSecret(), Nodes: nodes}
		return install(invitation, func() {
			if len(nodes) > 1 {
				printInvitation(cmd, invitation)
			}
		})
	}
	return cmd
}

func printInvitation(cmd *cobra.Command, invitation setup.Invitation) {
	for _, node := range invitation.Nodes {
		if node.Server {
			cmd.PrintErrf("%s is %s, with the service addresses %v\n", node.Name, node.Endpoint.Addr(), node.Addresses.Own)
		} else {
			cmd.PrintErrf("%s is %s, a member that carries no calls\n", node.Name, node.Endpoint.Addr())
		}
	}
	cmd.PrintErrln("On each machine that has not joined, run `stayline join` and paste this line. It holds the cluster's secret.")
	fmt.Fprintln(cmd.OutOrStdout(), invitation.Text())
}

func inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "invite [NAME=]IP...", Short: "Print an invitation for more machines; run it on a node", Args: cobra.MinimumNArgs(1),
		Example: "  stayline invite 10.0.0.4 --addresses 10.0.0.107,10.0.0.108",
	}
	options := machineFlags(cmd)
	path := cmd.Flags().String("config", setup.InstalledConfig, "this node's configuration")
	member := cmd.Flags().Bool("member", false, "the machines also vote in the store")
	cmd.RunE = func(cmd *cobra.Command, machines []string) error {
		node, secret, client, err := openNode(*path)
		if err != nil {
			return badInput(err)
		}
		defer client.Close()
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		if !status.Majority {
			return errors.New("the store has no majority, so the names and addresses in use are not known")
		}
		options.Machines = machines
		nodes, err := setup.Extend(*options, node, *member, rosterOf(status))
		if err != nil {
			return badInput(err)
		}
		printInvitation(cmd, setup.Invitation{Secret: secret, Nodes: nodes})
		return nil
	}
	return cmd
}

func rosterOf(status api.Status) (roster setup.Roster) {
	roster.Names = slices.Clone(status.Removed)
	for _, node := range status.Nodes {
		roster.Names, roster.IPs = append(roster.Names, node.Name), append(roster.IPs, node.Addresses...)
		admin, err := netip.ParseAddrPort(node.Admin)
		if err != nil {
			continue // A dead server has no address.
		}
		if roster.IPs = append(roster.IPs, admin.Addr()); node.Member {
			first := netip.AddrPortFrom(admin.Addr(), admin.Port()-uint16(ident.Admin))
			roster.Members = append(roster.Members, config.Member{Name: node.Name, Endpoint: ident.Endpoint{AddrPort: first}})
		}
	}
	return roster
}

func joinCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "join", Short: "Make this machine a node, from an invitation on standard input", Args: cobra.NoArgs}
	install := installFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		// Not an argument, which the shell's history and other users' ps would show.
		cmd.PrintErrln("paste the invitation, and press Enter")
		line, err := bufio.NewReader(io.LimitReader(cmd.InOrStdin(), 1<<20)).ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		invitation, err := setup.ParseInvitation(line)
		if err != nil {
			return badInput(err)
		}
		return install(invitation, func() {})
	}
	return cmd
}

// installFlags returns a function that writes this machine's files, calls written, and starts the service.
func installFlags(cmd *cobra.Command) func(invitation setup.Invitation, written func()) error {
	path := cmd.Flags().String("config", setup.InstalledConfig, "where to write this node's configuration; the secret goes beside it")
	noStart := cmd.Flags().Bool("no-start", false, "do not enable and start the systemd service")
	site := cmd.Flags().String("site", "", "this machine's data centre or zone")
	rack := cmd.Flags().String("rack", "", "this machine's rack in its site")
	return func(invitation setup.Invitation, written func()) error {
		networks, err := setup.Networks()
		if err != nil {
			return err
		}
		node, err := invitation.At(*site, *rack).Install(*path, networks)
		if err != nil {
			return badInput(err)
		}
		cmd.PrintErrf("this machine is %s; wrote %s\n", node.Name, *path)
		written()
		if _, err := os.Stat("/run/systemd/system"); err != nil || *noStart || *path != setup.InstalledConfig {
			cmd.PrintErrf("start it with `stayline serve --config %s`\n", *path)
			return nil //nolint:nilerr // Without systemd, starting is up to the operator.
		}
		start := exec.CommandContext(cmd.Context(), "systemctl", "enable", "--now", "stayline.service")
		start.Stdout, start.Stderr = cmd.ErrOrStderr(), cmd.ErrOrStderr()
		if err := start.Run(); err != nil {
			return fmt.Errorf("the files are written, but the service did not start: %w", err)
		}
		cmd.PrintErrln("started stayline.service")
		return nil
	}
}
