package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/spf13/cobra"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/console"
	"stayline/internal/operation/localcluster"
)

func init() {
	cluster := &cobra.Command{Use: "cluster", Short: "Run a whole cluster on this machine"}
	dir := cluster.PersistentFlags().String("dir", "", "the folder for the cluster's files")
	_ = cluster.MarkPersistentFlagRequired("dir")
	cluster.AddCommand(clusterUpCommand(dir), clusterRestartCommand(dir))
	root.AddCommand(cluster)
}

func clusterUpCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "up", Short: "Start the cluster, and stop it on Ctrl-C", Args: cobra.NoArgs}
	var options localcluster.Options
	flags := cmd.Flags()
	flags.IntVar(&options.Servers, "servers", 0, "how many nodes carry calls (default 3, or 4 in two sites)")
	flags.IntVar(&options.Members, "members", 0, "how many nodes vote in the store: 3 or 5 (default 3, or 5 in two sites)")
	flags.IntVar(&options.Sites, "sites", 1, "how many sites the nodes are in; two get a tie-breaking member at a third place")
	flags.DurationVar(&options.Lease, "lease", config.DefaultLease, "the shortest time for which a server asks to act without a renewal")
	flags.TextVar(&options.Net, "net", localcluster.DefaultNet, "the loopback `network` of the nodes")
	placement := flags.String("store", "shared", "shared: the members are servers too; separate: they are not")
	addresses := flags.String("addresses", "floating", "floating: a dead server's addresses move; fixed: they do not")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options.Separate = *placement == "separate"
		options.Mode = map[string]config.AddressMode{"floating": config.ModeLoopback, "fixed": config.ModeFixed}[*addresses]
		switch {
		case !options.Separate && *placement != "shared":
			return badInput(errors.New("--store is shared or separate"))
		case options.Mode == "":
			return badInput(errors.New("--addresses is floating or fixed"))
		case options.Servers < 1 && flags.Changed("servers"):
			return badInput(errors.New("--servers is at least 1"))
		case !options.Net.Masked().Addr().IsLoopback():
			return badInput(fmt.Errorf("--net must be inside 127.0.0.0/8, such as %s", localcluster.DefaultNet))
		}
		cluster, err := openOrCreate(cmd, *dir, options)
		if err != nil {
			return badInput(err)
		}
		binary, err := os.Executable()
		if err = errors.Join(err, cluster.Certify()); err != nil {
			return err
		}
		page, closePage, err := console.Open(cluster.Client(), 0)
		if err != nil {
			return err
		}
		defer closePage()
		cmd.PrintErrf("starting %d nodes\n", len(cluster.Nodes))
		return cluster.Up(cmd.Context(), binary, cmd.ErrOrStderr(), func() {
			for _, node := range cluster.Nodes {
				for _, ip := range node.Addresses.Own {
					fmt.Fprintf(cmd.OutOrStdout(), "%s sip:%s\n", node.Name, netip.AddrPortFrom(ip, node.SIP.Port))
				}
			}
			cmd.PrintErrln("the web page is at", page)
			cmd.PrintErrf("the cluster takes calls; try `stayline status --dir %s`, and stop it with Ctrl-C\n", *dir)
		})
	}
	return cmd
}

// openOrCreate refuses flags that contradict an existing cluster, rather than ignore them.
func openOrCreate(cmd *cobra.Command, dir string, options localcluster.Options) (*localcluster.Cluster, error) {
	cluster, err := localcluster.Open(dir)
	if errors.Is(err, localcluster.ErrNoCluster) {
		nodes, err := localcluster.Plan(options)
		if err != nil {
			return nil, err
		}
		return localcluster.Create(dir, nodes)
	}
	if err != nil {
		return nil, err
	}
	have := cluster.Options()
	for flag, same := range map[string]bool{
		"servers": have.Servers == options.Servers, "members": have.Members == options.Members, "store": have.Separate == options.Separate,
		"addresses": have.Mode == options.Mode, "net": options.Net.Contains(have.Net.Addr()), "lease": have.Lease == options.Lease,
		"sites": have.Sites == options.Sites,
	} {
		if cmd.Flags().Changed(flag) && !same {
			return nil, fmt.Errorf("the cluster in %s was made with another --%s; leave the flag out, or use a new folder", dir, flag)
		}
	}
	return cluster, nil
}

func clusterRestartCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "restart NODE", Short: "Start a dead node again", Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
		cluster, err := localcluster.Open(*dir)
		if err != nil {
			return badInput(err)
		}
		name := ident.NodeName(args[0])
		if _, known := cluster.Node(name); !known {
			return badInput(fmt.Errorf("no node is called %q; %s/cluster.json lists them", name, *dir))
		}
		return cluster.Restart(cmd.Context(), name)
	}}
}
