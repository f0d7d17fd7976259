package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"stayline/internal/operation/doctor"
	"stayline/internal/operation/setup"
)

func init() {
	cmd := &cobra.Command{Use: "doctor", Short: "Check that this machine is fit to be its node", Args: cobra.NoArgs}
	path := cmd.Flags().String("config", setup.InstalledConfig, "the node's configuration")
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object a line")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, _, client, err := openNode(*path)
		if err != nil {
			return badInput(err)
		}
		defer client.Close()
		findings := doctor.Examine(cmd.Context(), *path, node, client)
		if *asJSON {
			err = printLines(cmd.OutOrStdout(), each(findings))
		} else {
			err = printTable(cmd.OutOrStdout(), "RESULT CHECK FINDING", each(findings), func(f doctor.Finding) []any { return []any{f.Level, f.Check, f.Message} })
		}
		if err == nil && slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Level == doctor.Failure }) {
			return errors.New("some checks failed")
		}
		return err
	}
	root.AddCommand(cmd)
}
