package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/setup"
)

func init() {
	secret := &cobra.Command{Use: "secret", Short: "Change the cluster's secret while it runs"}
	root.AddCommand(secret)
	secret.AddCommand(&cobra.Command{Use: "new", Short: "Print a new secret", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), keys.NewSecret().Reveal())
		return err
	}})
	secretStep(secret, "accept", "Step 1: also accept the new secret that is on standard input", func(cmd *cobra.Command, s keys.Secret) (keys.Secret, error) {
		line, err := bufio.NewReader(io.LimitReader(cmd.InOrStdin(), 1<<10)).ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return s, err
		}
		next, err := keys.Parse(line)
		if err != nil {
			return s, err
		}
		return s.Accept(next)
	})
	secretStep(secret, "use", "Step 2: use the new secret, once every node accepts it", func(_ *cobra.Command, s keys.Secret) (keys.Secret, error) { return s.Use() })
	secretStep(secret, "retire", "Step 3: refuse the old secret, once every node uses the new one", func(_ *cobra.Command, s keys.Secret) (keys.Secret, error) { return s.Retire() })
}

func secretStep(parent *cobra.Command, use, short string, step func(*cobra.Command, keys.Secret) (keys.Secret, error)) {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	path := cmd.Flags().String("config", setup.InstalledConfig, "this node's configuration")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, secret, client, err := openNode(*path)
		if err != nil {
			return badInput(err)
		}
		defer client.Close()
		before := secret
		if secret, err = step(cmd, secret); err != nil {
			return badInput(err)
		}
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		if status.Level == level.Base { // It then lists only the members in its own file.
			return fmt.Errorf("%s has not read the store since it started, so it does not know every node; nothing was changed", node.Name)
		}
		if err := checkUnderstood(status.Nodes, before, secret); err != nil {
			return err
		}
		if err := setup.ReplaceSecret(node.SecretFile, secret); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "wrote %s; restart %s, and do the same on every other node before the next step\n", node.SecretFile, node.Name)
		return nil
	}
	parent.AddCommand(cmd)
}

// checkUnderstood refuses a step that would cut this node off from another, now or at the next step.
func checkUnderstood(nodes []api.Node, before, after keys.Secret) error {
	var ours []string
	for _, secret := range after.Accepted() {
		ours = append(ours, secret.Fingerprint())
	}
	var (
		differs ident.NodeName
		shared  bool
	)
	for _, node := range nodes {
		if node.Self == nil {
			return fmt.Errorf("%s does not answer, so its secret is unknown; start it or, if it is gone for good, run `stayline members remove %[1]s`", node.Name)
		}
		theirs := node.Self.Secrets
		switch {
		case len(theirs) == 0 || !slices.Contains(theirs, ours[0]) || !slices.Contains(ours, theirs[0]):
			return fmt.Errorf("%s has not been restarted with the step before, or was given another new secret; nothing was changed", node.Name)
		case len(theirs) > 1 && slices.Contains(ours, theirs[1]):
			shared = true
		case len(theirs) > 1:
			differs = node.Name
		}
	}
	// A node that has a new secret already may be given any other, which is how a slip is mended.
	if differs != "" && !shared && len(before.Accepted()) == 1 && len(ours) > 1 {
		return fmt.Errorf("%s accepts another secret beside the one in use; give every node the same new one, or finish the last change there; nothing was changed", differs)
	}
	return nil
}
