package main

import (
	"crypto/rand"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/operation/admin/api"
)

func init() {
	room := &cobra.Command{Use: "room", Short: "Show and control the meeting in a conference room"}
	root.AddCommand(room)

	show := &cobra.Command{Use: "show TENANT ROOM", Short: "List a room's parties", Args: cobra.ExactArgs(2)}
	asJSON := show.Flags().Bool("json", false, "print one JSON object a line")
	clusterCommand(room, show, func(cmd *cobra.Command, client *api.Client, args []string) error {
		var meeting api.Meeting
		if err := client.Do(cmd.Context(), api.Request{Path: meetingPath(args)}, &meeting); err != nil {
			return err
		}
		return printMeeting(cmd, meeting, *asJSON)
	})

	change := func(use, short, method string, body any) {
		cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(strings.Count(use, " "))}
		clusterCommand(room, cmd, func(cmd *cobra.Command, client *api.Client, args []string) error {
			return client.Do(cmd.Context(), api.Request{Method: method, Path: meetingPath(args), Body: body, Key: rand.Text()}, nil)
		})
	}
	change("lock TENANT ROOM", "Let only moderators join", http.MethodPatch, api.Lock{Locked: new(true)})
	change("unlock TENANT ROOM", "Let callers join again", http.MethodPatch, api.Lock{Locked: new(false)})
	change("mute TENANT ROOM CALL", "Mute a party", http.MethodPatch, api.Mute{Muted: new(true)})
	change("unmute TENANT ROOM CALL", "Unmute a party", http.MethodPatch, api.Mute{Muted: new(false)})
	change("remove TENANT ROOM CALL", "Remove a party", http.MethodDelete, nil)
}

// meetingPath takes a tenant, a room and perhaps a party.
func meetingPath(names []string) string {
	path := "/v1/tenants/" + url.PathEscape(names[0]) + "/rooms/" + url.PathEscape(names[1]) + "/meeting"
	if len(names) > 2 {
		path += "/parties/" + url.PathEscape(names[2])
	}
	return path
}

func printMeeting(cmd *cobra.Command, meeting api.Meeting, asJSON bool) error {
	parties := func(yield func(api.Party, error) bool) {
		for _, party := range meeting.Parties {
			if !yield(party, nil) {
				return
			}
		}
	}
	if asJSON {
		return printLines(cmd.OutOrStdout(), parties)
	}
	if meeting.Locked {
		cmd.PrintErrln("The room is locked.")
	}
	return printTable(cmd.OutOrStdout(), "CALL FROM AGE MUTED MODERATOR MIXER", parties, func(p api.Party) []any {
		return []any{p.Call, p.From, time.Since(p.JoinedAt).Round(time.Second), p.Muted, p.Moderator, meeting.Mixer}
	})
}
