package directory

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"stayline/internal/media/spoken"
	"stayline/internal/provision/wav"
)

const (
	audioPart      = 32 << 10
	bytesPerSecond = 2 * 8000
	// MaxMusicSamples is ten minutes.
	MaxMusicSamples = 8000 * 600
	// maxSoundMinutes bounds all of one tenant's sounds, since every server has them in memory.
	maxSoundMinutes = 30

	// StoredSound starts the name of a sound that came as a WAV file. The name follows from the audio, so that
	// applying the same file again changes nothing.
	StoredSound = "stored:"
)

// AddSound puts a WAV file's audio into the file, and returns its name.
func (f *File) AddSound(content []byte) (name string, err error) {
	audio, err := wav.Decode(content, MaxMusicSamples/8000*time.Second)
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256(audio)
	name = fmt.Sprintf("%s%x", StoredSound, sum[:12])
	if f.Audio == nil {
		f.Audio = map[string]string{}
	}
	f.Audio[name] = base64.StdEncoding.EncodeToString(audio)
	return name, nil
}

// WithSounds returns the tenant with another name for each sound that it, its menus and its queues name.
func (t Tenant) WithSounds(rename func(field, name string) string) Tenant {
	renamed := func(field, name string) string {
		if name == "" {
			return ""
		}
		return rename(field, name)
	}
	t.Music, t.Prompts, t.Menus = renamed("music", t.Music), maps.Clone(t.Prompts), slices.Clone(t.Menus)
	for _, prompt := range slices.Sorted(maps.Keys(t.Prompts)) {
		t.Prompts[prompt] = renamed("prompts."+prompt, t.Prompts[prompt])
	}
	for i, menu := range t.Menus {
		t.Menus[i].Greeting = renamed(fmt.Sprintf("%s.%d.greeting", menusField, i), menu.Greeting)
	}
	t.Queues = slices.Clone(t.Queues)
	for i, queue := range t.Queues {
		t.Queues[i].Music = renamed(fmt.Sprintf("%s.%d.music", queuesField, i), queue.Music)
	}
	return t
}

// Sounds lists the names of the sounds that the tenant, its menus and its queues name.
func (t Tenant) Sounds() (names []string) {
	t.WithSounds(func(_, name string) string { names = append(names, name); return name })
	return names
}

// sounds lists, each once, those that one tenant names, or all.
func (s *Snapshot) sounds(tenant string) []string {
	names := Tenant{Menus: collect[Menu](s, KindMenu, tenant), Queues: collect[Queue](s, KindQueue, tenant)}.Sounds()
	for _, settings := range collect[Tenant](s, KindTenant, tenant) {
		names = append(names, settings.Sounds()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// SoundLength implements Directory.
func (s *Snapshot) SoundLength(name string) time.Duration {
	bytes := 0
	for _, part := range s.table.Scan(Ref{kindAudio, name, ""}.key(), "") {
		bytes += len(part)
	}
	return time.Duration(bytes) * time.Second / bytesPerSecond
}

// sound stores a sound that a field names, unless the cluster has it and the change does not give it.
func (e *edit) sound(at place, field, name string, given map[string]string) {
	first := Ref{kindAudio, name, "0000"}.key()
	if e.writes[first] != nil {
		return
	}
	encoded, ok := given[name]
	if !ok {
		if e.base.table.Get(first) == nil {
			e.fail(at, field, "no sound is called %.255q; name a WAV file", name)
		}
		return
	}
	audio, err := decodeMusic(name, encoded)
	if err != nil {
		e.fail(at, field, "%v", err)
		return
	}
	if old := e.base.audio(name); old != nil && !slices.Equal(old, audio) {
		e.replaced[name] = reference{at: at, field: field}
	}
	e.deleteAll(prefix(kindAudio, name))
	for i, part := range slices.Collect(slices.Chunk(audio, audioPart)) {
		e.writes[Ref{kindAudio, name, fmt.Sprintf("%04d", i)}.key()] = part
	}
}

func (e *edit) checkPrompts(at place, prompts map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(prompts)) {
		if _, known := spoken.Text(name); !known {
			e.fail(at, "prompts."+name, "no prompt is called %.40q; the prompts are %s", name, strings.Join(spoken.Names(), ", "))
		}
	}
}

func decodeMusic(name, encoded string) ([]byte, error) {
	audio, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(audio) == 0 || len(audio) > 2*MaxMusicSamples || !text.fits(name) {
		return nil, fmt.Errorf("audio %q must be up to ten minutes of 16-bit samples in base64", name)
	}
	return audio, nil
}

func (e *edit) checkSoundLimit(next *Snapshot, tenant string) {
	var total time.Duration
	for _, name := range next.sounds(tenant) {
		total += next.SoundLength(name)
	}
	if total > maxSoundMinutes*time.Minute {
		e.failAt(Ref{Kind: KindTenant, Name: tenant}, "", "its sounds would last %s together, and may last %d minutes", total.Round(time.Second), maxSoundMinutes)
	}
}

// dropUnusedSounds deletes the audio that nothing names.
func (e *edit) dropUnusedSounds() {
	unused := map[string]bool{}
	for key := range e.base.table.Scan(prefix(kindAudio, ""), "") {
		unused[refOf(key).Tenant] = true
	}
	if len(unused) == 0 {
		return
	}
	use := func(key string, value []byte) {
		var user Tenant
		switch Kind(key[0]) {
		case KindTenant:
			user, _ = decode[Tenant](value)
		case KindMenu, KindQueue:
			features[Kind(key[0])](value).addTo(&user)
		default:
			return
		}
		for _, name := range user.Sounds() {
			delete(unused, name)
		}
	}
	for _, kind := range []Kind{KindTenant, KindMenu, KindQueue} {
		for key, value := range e.base.table.Scan(prefix(kind, ""), "") {
			if _, changed := e.writes[key]; !changed {
				use(key, value)
			}
		}
	}
	for key, value := range e.writes {
		use(key, value)
	}
	for name := range unused {
		e.deleteAll(prefix(kindAudio, name))
	}
}
