package webrtc

import (
	"encoding/base64"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/srtp/v3"
)

// profiles are those of SRTP, in our order of preference.
var (
	profiles = []dtls.SRTPProtectionProfile{dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80}
	suites   = map[dtls.SRTPProtectionProfile]string{profiles[0]: "AEAD_AES_128_GCM", profiles[1]: "AES_CM_128_HMAC_SHA1_80"}
)

// Agreement is all that remains of a DTLS handshake.
type Agreement struct {
	// Suite and the keys are written as SDES has them (RFC 4568).
	Suite, RemoteKey, LocalKey string
	// Certificate is the other side's. Nothing else may be used until it has been checked against a Fingerprint.
	Certificate []byte
	// LastFlight is a server's, and has not been sent. The client uses no key until it has it.
	LastFlight []byte
	KeyBlock   KeyBlock // Only a server has it.
}

func agree(exporter srtp.KeyingMaterialExporter, profile dtls.SRTPProtectionProfile, client bool, certificate []byte) (Agreement, error) {
	config := srtp.Config{Profile: srtp.ProtectionProfile(profile)}
	if err := config.ExtractSessionKeysFromDTLS(exporter, client); err != nil {
		return Agreement{}, err
	}
	keys, encode := &config.Keys, base64.StdEncoding.EncodeToString
	return Agreement{
		Suite: suites[profile], Certificate: certificate,
		RemoteKey: encode(slices.Concat(keys.RemoteMasterKey, keys.RemoteMasterSalt)), LocalKey: encode(slices.Concat(keys.LocalMasterKey, keys.LocalMasterSalt)),
	}, nil
}
