package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"stayline/internal/base/keys"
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
		if secret, err = step(cmd, secret); err != nil {
			return badInput(err)
		}
		if err := checkUnderstood(cmd.Context(), client, secret); err != nil {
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

// checkUnderstood refuses a step that would cut this node off from another.
func checkUnderstood(ctx context.Context, client *api.Client, secret keys.Secret) error {
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.Self == nil {
			return fmt.Errorf("%s does not answer, so its secret is unknown; start it, or remove it from the cluster", node.Name)
		}
		theirs := node.Self.Secrets
		if !slices.Contains(theirs, secret.Fingerprint()) || !slices.ContainsFunc(secret.Accepted(), func(s keys.Secret) bool { return s.Fingerprint() == theirs[0] }) {
			return fmt.Errorf("%s has not been restarted with the step before; nothing was changed", node.Name)
		}
	}
	return nil
}
