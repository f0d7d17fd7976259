package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records/backup"
)

func init() {
	var withoutVoicemail, unencrypted bool
	save := backupCommand(&cobra.Command{Use: "backup FILE", Short: "Save the provisioning, with its secrets, every call record and all voicemail"},
		func(cmd *cobra.Command, client *api.Client, file backup.File) error {
			summary, err := backup.Save(cmd.Context(), client, file, !withoutVoicemail, recordProgress(cmd))
			return printSummary(cmd, "saved", summary, err)
		})
	save.Flags().BoolVar(&withoutVoicemail, "without-voicemail", false, "leave out messages, greetings and recordings")
	save.Flags().BoolVar(&unencrypted, "unencrypted", false, "write a backup that needs no passphrase")
	save.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("passphrase-file") == unencrypted {
			return errors.New("a backup holds passwords, call records and voicemail, so give either --passphrase-file to encrypt it, or --unencrypted")
		}
		return nil
	}

	var recordsOnly bool
	backupCommand(&cobra.Command{Use: "restore FILE", Short: "Load a backup into a new, empty cluster"},
		func(cmd *cobra.Command, client *api.Client, file backup.File) error {
			cmd.PrintErrln("checking", file.Path)
			summary, err := backup.Restore(cmd.Context(), client, file, recordsOnly, recordProgress(cmd))
			return printSummary(cmd, "restored", summary, err)
		}).Flags().BoolVar(&recordsOnly, "records-only", false, "add only the call records that are missing, to any cluster; FILE may be a stopped member's records.db")
}

// backupCommand adds a command whose argument is a backup.
func backupCommand(cmd *cobra.Command, run func(*cobra.Command, *api.Client, backup.File) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	passphrase := cmd.Flags().String("passphrase-file", "", "the `file` with the passphrase that encrypts the backup")
	return clusterCommand(root, cmd, func(cmd *cobra.Command, client *api.Client, args []string) (err error) {
		file := backup.File{Path: args[0]}
		if cmd.Flags().Changed("passphrase-file") {
			if file, err = file.WithPassphraseFrom(*passphrase); err != nil {
				return err
			}
		}
		return run(cmd, client, file)
	})
}

func recordProgress(cmd *cobra.Command) func(backup.Summary) {
	return func(so backup.Summary) { cmd.PrintErrf("%d records, %d messages\n", so.Records, so.Messages) }
}

func printSummary(cmd *cobra.Command, verb string, summary backup.Summary, err error) error {
	switch {
	case err != nil:
	case summary.CompleteUntil.IsZero(): // An archive does not say.
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %d records\n", verb, summary.Records)
	default:
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %d tenants and %d records, complete for calls that ended before %s\n",
			verb, summary.Tenants, summary.Records, summary.CompleteUntil.Format(time.RFC3339))
	}
	if err == nil && summary.Messages > 0 {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %d messages\n", verb, summary.Messages)
	}
	if err == nil && summary.Recordings > 0 {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %d recordings\n", verb, summary.Recordings)
	}
	if err == nil && summary.LacksSettings {
		cmd.PrintErrln("the node runs the earlier release, so this backup also lacks agents' statuses, queues' counts and PINs that were changed by phone")
	}
	if err == nil && len(summary.Lost) > 0 {
		err = fmt.Errorf("the backup is written, but lacks %d messages or greetings of whose sound no copy is left, such as %s", len(summary.Lost), summary.Lost[0])
	}
	return err
}
