package session

import (
	"stayline/internal/media/webrtc"
	"stayline/internal/sip/sdp"
)

// BeginsHandshake reports whether we are the DTLS client.
func (s *Session) BeginsHandshake() bool {
	local, remote := s.Local.WebRTC, s.Remote.WebRTC
	return local != nil && local.Setup == sdp.Active || remote != nil && remote.Setup == sdp.Passive
}

// offerWebRTC returns our side of a stream, as an offer has it (RFC 8842 §5.5).
func (s *Session) offerWebRTC(stream *sdp.WebRTC) *sdp.WebRTC {
	ours := &sdp.WebRTC{Setup: sdp.Either, Mid: stream.Mid, Bundled: stream.Bundled}
	if video := stream.Tagged; !video.Spare || s.Local.WebRTC != nil && s.Local.WebRTC.Tagged.Mid == video.Mid {
		ours.Tagged = sdp.Video{Mid: video.Mid, Type: video.Type}
	}
	if last := s.Local.WebRTC; last != nil && s.Local.Crypto.Key == s.Key {
		ours.Fingerprint, ours.Restarts = last.Fingerprint, last.Restarts
	} else {
		ours.Fingerprint = webrtc.Secret(s.Key).Fingerprint()
	}
	return ours
}

// answerWebRTC turns a description that Describe has just made into the answer to an offer. We are the DTLS server if
// we may, since only the server has the keys before the other side does, and can save them first.
func (s *Session) answerWebRTC(answer *sdp.Description, offer *sdp.WebRTC) {
	ours, last := answer.WebRTC, s.Remote.WebRTC
	if ours.Setup = sdp.Passive; offer.Setup == sdp.Passive || offer.Setup == sdp.Either && s.BeginsHandshake() {
		ours.Setup = sdp.Active
	}
	switch {
	case last == nil || s.Local.WebRTC == nil:
	case offer.Fragment != last.Fragment:
		ours.Restarts++
	default: // An answer cannot restart ICE (RFC 8839 §4.4.2), so an offer of ours will follow if anything has changed.
		answer.RTP, answer.Crypto = s.Local.RTP, s.Local.Crypto
		ours.Fingerprint, ours.Restarts = s.Local.WebRTC.Fingerprint, s.Local.WebRTC.Restarts
	}
}
