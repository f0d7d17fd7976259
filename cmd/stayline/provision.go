package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/provision/source"
)

func init() {
	imports := &cobra.Command{Use: "import", Short: "Add or update phones or numbers from CSV"}
	root.AddCommand(imports)
	var into source.Into
	imports.PersistentFlags().StringVar(&into.Tenant, "tenant", "", "the tenant of all rows, for a file that has no column for it")
	phones := changeCommand(imports, "phones FILE", "Columns: tenant,domain,extension,password; or an export of FreePBX, FusionPBX or 3CX", sheetReader(source.Phones, &into))
	phones.Long = phones.Short + ", with --tenant.\nOptional columns: auth_user, realm, ha1, name, caller_id, emergency_caller_id."
	phones.Flags().StringVar(&into.Domain, "domain", "", "the domain of a new tenant")
	phones.Flags().StringVar(&into.CountryCode, "country-code", "", "the country code of a new tenant, such as 1 or 44")
	changeCommand(imports, "numbers FILE", "Columns: tenant,number,destination", sheetReader(source.Numbers, &into))

	var prune bool
	changeCommand(root, "apply FILE", "Add or update tenants, phones, numbers, trunks and routes from YAML", func(path string) (*source.Source, error) {
		file, err := source.YAML(path)
		if err == nil {
			file.Change.Prune = prune
		}
		return file, err
	}).Flags().BoolVar(&prune, "prune", false, "also delete everything that the file does not name")

	var complete bool
	clusterCommand(root, &cobra.Command{Use: "export", Short: "Print the provisioning in the form that apply takes"},
		func(cmd *cobra.Command, client *api.Client, _ []string) error {
			request := api.Request{Path: "/v1/export"}
			if complete {
				request.Path += "/complete"
			}
			var file directory.File
			err := client.Stream(cmd.Context(), request, func(body io.Reader) (err error) {
				file, err = directory.ReadWhole(body)
				return err
			})
			if err != nil {
				return err
			}
			return source.WriteYAML(cmd.OutOrStdout(), file)
		}).Flags().BoolVar(&complete, "with-secrets", false, "include phones' hashes, trunks' passwords and music, for an empty cluster")
}

func sheetReader(read func(string, []byte, source.Into) (*source.Source, error), into *source.Into) func(path string) (*source.Source, error) {
	return func(path string) (*source.Source, error) {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, badInput(err)
		}
		return read(path, content, *into)
	}
}

func changeCommand(parent *cobra.Command, use, short string, read func(path string) (*source.Source, error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	dryRun := cmd.Flags().Bool("dry-run", false, "show the difference, and change nothing")
	asJSON := cmd.Flags().Bool("json", false, "print the outcome as JSON")
	move := cmd.Flags().Bool("move-numbers", false, "let a number pass from one tenant to another")
	return clusterCommand(parent, cmd, func(cmd *cobra.Command, client *api.Client, args []string) error {
		file, err := read(args[0])
		if err != nil {
			return err
		}
		file.Change.MoveNumbers = *move
		if file.Format != "" {
			cmd.PrintErrf("reading an export of %s\n", file.Format)
		}
		if len(file.Ignored) > 0 {
			cmd.PrintErrf("ignoring the columns %q\n", file.Ignored)
		}
		if rows := len(file.Change.Phones) + len(file.Change.Numbers); rows > 0 {
			cmd.PrintErrf("checking %d rows\n", rows)
		}
		if err := checkLevel(cmd.Context(), client, file.Change); err != nil {
			return err
		}
		changed, err := client.ChangeWith(cmd.Context(), file.Change, *dryRun, func(stage string) { cmd.PrintErrln(stage) })
		if err != nil {
			return file.Explain(err)
		}
		changed.Warnings = append(file.Notes, changed.Warnings...)
		for _, warning := range changed.Warnings {
			cmd.PrintErrln("warning:", warning)
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(changed)
		}
		printDiff(cmd.OutOrStdout(), changed.Diff, *dryRun)
		return nil
	})
}

// checkLevel does not leave that to the node, since one of an earlier release may take a value for something else.
func checkLevel(ctx context.Context, client *api.Client, change directory.Change) error {
	if change.Fits(level.Oldest) == nil {
		return nil
	}
	status, err := client.Status(ctx)
	if err != nil || status.Level < level.Oldest { // A node that has yet to read the store knows no level.
		return err
	}
	return badInput(change.Fits(status.Level))
}

func printDiff(out io.Writer, diff directory.Diff, dryRun bool) {
	if !dryRun {
		fmt.Fprintf(out, "%d added, %d updated, %d deleted\n", diff.Added, diff.Updated, diff.Deleted)
		return
	}
	for _, item := range diff.Items {
		fmt.Fprintln(out, strings.TrimSuffix(fmt.Sprintf("%s %s: %s", item.Action, item.Ref, strings.Join(item.Fields, ", ")), ": "))
	}
	if more := diff.Added + diff.Updated + diff.Deleted - len(diff.Items); more > 0 {
		fmt.Fprintf(out, "and %d more\n", more)
	}
	fmt.Fprintf(out, "%d to add, %d to update, %d to delete; nothing was changed\n", diff.Added, diff.Updated, diff.Deleted)
}
