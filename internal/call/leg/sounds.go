package leg

import (
	"slices"

	"stayline/internal/media"
	"stayline/internal/sip/sdp"
)

// What an end hears that does not come from its peer.

func (a *Audio) chooseMusic(s Side) {
	switch {
	case !s.Session.Holding || !s.IsPhone():
		a.Music = nil
	case a.Music == nil:
		tenant, _ := s.Directory.Tenant(s.Party.Tenant)
		a.Music = new(tenant.Music)
	}
}

// chooseTone is for an end that has our description while somebody is rung for it. Many play no tone of their own then.
func (a *Audio) chooseTone(s Side) {
	switch {
	case s.Call.Status().RingsFor != s.ID || !s.Session.Local.Known() || s.far().Session.Holding:
		a.Tone = media.NoTone
	case a.Tone == media.NoTone:
		tenant, _ := s.Directory.Tenant(s.Party.Tenant)
		a.Tone = toneOf(tenant.CountryCode)
	}
}

func toneOf(countryCode string) media.Tone {
	switch countryCode {
	case "", "1":
		return media.NorthAmerican
	case "27", "44", "60", "61", "64", "65", "91", "353", "852":
		return media.British
	}
	return media.European
}

// sound returns what an end that is not muted is played, given the call's music.
func (l *Leg) sound(far *Far, music string, codecs sdp.Codecs) media.Music {
	payloadType, dynamic := uint8(media.Silence), media.NoCodec
	if i := slices.IndexFunc(codecs, func(c sdp.Codec) bool { return c.Type == sdp.PCMU.Type || c.Type == sdp.PCMA.Type }); i >= 0 {
		payloadType = codecs[i].Type
	} else if playable := l.PlayerCodecs(); playable.G711 != 0 {
		payloadType, dynamic = playable.G711, playable.Play
	}
	switch {
	case l.Audio.Tone != media.NoTone && payloadType != media.Silence:
		return media.Music{On: l.State == Up && (far.Source == Nothing || far.Answered), Tone: l.Audio.Tone, PayloadType: payloadType, Dynamic: dynamic}
	case far.Tone != media.NoTone && far.Answered && l.State == Up && payloadType != media.Silence: // A transferor does not overhear the wait.
		return media.Music{On: true, Tone: far.Tone, PayloadType: payloadType, Dynamic: dynamic}
	case far.Source == Nothing && l.State != Up || far.Source != Nothing && !far.Session.Holding:
		return media.Music{}
	case far.Music != nil:
		music = *far.Music
	}
	return media.Music{On: true, Name: music, PayloadType: payloadType, Dynamic: dynamic}
}
