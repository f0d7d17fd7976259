package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"stayline/audit/agent"
	"stayline/audit/history"
	"stayline/audit/sound"
)

// The office's extensions. No other begins with a digit of the group's, so an entry that lacks a key or has one twice is invalid.
const (
	firstMenu, secondMenu = "500", "501"
	menuKey               = "9"
	group                 = "2343"
	mailbox               = "550"
	queue                 = "600"
	parking               = 700 // its slots follow
	firstRoom             = 800
	// places is so many slots and rooms that each is empty again before its next turn.
	places = 99
)

// The office's phones, by their places in its list.
const (
	officePhones = 60
	agentCount   = 5 // the last of them is logged out
	desks        = 12
	groupSize    = 3
)

// groupRings is for how many seconds the group rings before its mailbox answers.
const groupRings = 120

// recordedTenant has all its calls recorded.
const recordedTenant = 1

// office is the tenant whose calls the cluster itself answers.
type office struct {
	*tenant
	// A supervisor or a pickup names a phone and not a call, so each of these phones has one call at a time.
	desks              chan *agent.Agent
	slots, rooms, hums atomic.Int64 // how many have been dealt out
}

func (o *office) agents() []*agent.Agent { return o.phones[:agentCount-1] }

func (o *office) members() []*agent.Agent { return o.phones[agentCount+desks:][:groupSize] }

// staff have no other job.
func (o *office) staff() []*agent.Agent { return o.phones[agentCount+desks+groupSize:] }

// nextTones deals the tones of one mix in one step, so that they differ however long its calls take to begin.
func (o *office) nextTones() (tones [3]history.Tone) {
	first := o.hums.Add(int64(len(tones)))
	for i := range tones {
		tones[i] = history.FirstVoice + history.Tone((first+int64(i))%int64(history.LastTone-history.FirstVoice+1))
	}
	return tones
}

func extensions(phones []*agent.Agent) string {
	var all []string
	for _, phone := range phones {
		all = append(all, strconv.Quote(phone.User))
	}
	return strings.Join(all, ", ")
}

// provisionOffice creates the office's phones, and writes its tenant.
func (r *Recorder) provisionOffice(file io.Writer, setup *history.Setup, sounds string) error {
	if err := r.provisionTenant(file, setup, officePhones, `, supervisor: {agents: ["*"]}`); err != nil {
		return err
	}
	services, public, err := r.office.furnish(r.tenants[tenantCount], sounds)
	for _, extension := range public {
		r.office.publish(file, extension)
	}
	fmt.Fprint(file, services)
	for _, phone := range r.office.agents() {
		setup.Agents = append(setup.Agents, phone.Name)
	}
	return err
}

// openOffice logs one agent out, and gets a token for the API.
func (r *Recorder) openOffice(ctx context.Context) error {
	via := r.Client.Configs[0]
	_, stillIn := r.Client.execute(ctx, history.Command{Args: []string{"agent", r.office.name, r.office.phones[agentCount-1].User, "out"}, Via: via})
	token, err := r.Client.execute(ctx, history.Command{Args: []string{"token", "create", "audit"}, Via: via})
	r.Client.Token = strings.TrimSpace(string(token))
	return errors.Join(stillIn, err)
}

// furnish makes a tenant the office, and returns its services as YAML. A tone stands for each prompt that a caller must know; their files go in dir.
func (o *office) furnish(t *tenant, dir string) (services string, public []string, err error) {
	o.tenant, o.desks = t, make(chan *agent.Agent, desks)
	for _, phone := range t.phones[agentCount:][:desks] {
		o.desks <- phone
	}
	file := func(tone history.Tone, frames int) string {
		path := filepath.Join(dir, fmt.Sprint(tone, ".wav"))
		if err == nil {
			err = os.WriteFile(path, sound.WAV(tone, frames), 0o600)
		}
		return path
	}
	const prompt, greeting = 25, 1500
	var yaml strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&yaml, "    "+format+"\n", args...) }
	line("prompts: {invalid: %q, no_such_extension: %[1]q, enter_again: %q, beep: %q, message_saved: %q, message_not_saved: %q, whispering: %q, muted: %[6]q, unmuted: %[6]q}",
		file(history.Invalid, prompt), file(history.EnterAgain, prompt), file(history.Beep, prompt),
		file(history.MessageSaved, prompt), file(history.MessageNotSaved, prompt), file(history.Confirmation, prompt))
	line("menus:")
	line("  - {extension: %q, greeting: %q, keys: {%q: %q}, retries: 5}", firstMenu, file(history.FirstMenu, greeting), menuKey, secondMenu)
	line("  - {extension: %q, greeting: %q, dial_extensions: true, retries: 5}", secondMenu, file(history.SecondMenu, greeting))
	line("  - {extension: %q, greeting: %q, no_input: \"voicemail:%s\"}", mailbox, file(history.FirstVoice, 1), group)
	line("groups: [{extension: %q, members: [%s], ring_s: %d, voicemail: {max_messages: 1000}}]", group, extensions(o.members()), groupRings)
	line("queues: [{extension: %q, agents: [%s], ring_s: 120}]", queue, extensions(t.phones[:agentCount]))
	public = []string{firstMenu, group, mailbox, queue}
	var slots []string
	line("rooms:")
	for i := range places {
		slots, public = append(slots, fmt.Sprintf(`"%d"`, parking+1+i)), append(public, fmt.Sprint(firstRoom+i))
		line(`  - {extension: "%d"}`, firstRoom+i)
	}
	line(`parking: {extension: "%d", slots: [%s]}`, parking, strings.Join(slots, ", "))
	return yaml.String(), public, err
}
