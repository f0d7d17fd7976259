package sdp

import (
	"slices"
	"strings"
)

// A T.38 stream over UDPTL (ITU-T T.38 Annex D) takes the audio's place, as if it were a codec. Its Params are its attributes, as whole lines.
const (
	faxType      = 255 // No RTP payload has it.
	maxFaxParams = 1024
)

func (c Codec) fax() bool { return c.Type == faxType }

// Fax reports whether the codecs stand for T.38.
func (list Codecs) Fax() bool { return len(list) == 1 && list[0].fax() }

// OtherFax reports whether both lists stand for T.38, with different attributes.
func (list Codecs) OtherFax(other Codecs) bool {
	lines := func(c Codec) []string { return slices.Sorted(strings.Lines(strings.ToLower(c.Params))) }
	return list.Fax() && other.Fax() && !slices.Equal(lines(list[0]), lines(other[0]))
}

// InOneStream leaves T.38 out of a list that has audio too.
func (list Codecs) InOneStream() Codecs {
	i := slices.IndexFunc(list, Codec.fax)
	if i < 0 {
		return list
	}
	if audio := list.Without(list[i : i+1]); slices.ContainsFunc(audio, Codec.Voice) {
		return audio
	}
	return list[i : i+1]
}

// LeaveFax has a description that follows one of T.38 put its audio back in the m= line that the end closed for that, if it
// did. Some ends read only that line.
func (d *Description) LeaveFax() {
	i := slices.IndexFunc(d.Declined[:d.Position], func(line string) bool { return strings.HasPrefix(line, "audio ") })
	if i >= 0 && !d.Codecs.Fax() {
		d.Declined, d.Position = slices.Concat(d.Declined[:i], d.Declined[i+1:d.Position], []string{"image 0 udptl t38"}, d.Declined[d.Position:]), i
	}
}

func (s *section) isFax() bool {
	return len(s.media) > 0 && s.media[0] == "image" && strings.EqualFold(s.media[2], "udptl") && strings.EqualFold(s.media[3], "t38")
}

func (s *section) takeFaxLine(line string) {
	if strings.HasPrefix(strings.ToLower(line), "a=t38") && len(s.fax)+len(line) < maxFaxParams {
		s.fax += line + "\r\n"
	}
}

// parseFax is parseStream for T.38, whose address is written as audio's is.
func parseFax(session, stream *section) (Description, error) {
	if !stream.isFax() {
		return Description{}, nil
	}
	asAudio := *stream
	asAudio.media = []string{"audio", stream.media[1], "RTP/AVP", "0"}
	d, err := parseStream(session, &asAudio)
	if !d.Known() {
		return Description{}, err
	}
	return Description{RTP: d.RTP, Named: d.Named, Direction: d.Direction, Codecs: Codecs{{Type: faxType, Name: "t38", Params: stream.fax}}}, nil
}

func (d *Description) faxLines() string {
	return "m=image " + number(d.RTP.Port()) + " udptl t38\r\n" + d.Codecs[0].Params
}
