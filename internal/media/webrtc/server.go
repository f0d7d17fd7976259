package webrtc

import (
	"crypto"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/crypto/clientcertificate"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/crypto/signaturehash"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// The one cipher suite is that which every WebRTC end must have, with P-256 (RFC 8827 §6.5).
const (
	cipherSuite     = uint16(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)
	keySize, ivSize = 16, 4
	// renegotiationSuite stands for an empty renegotiation_info (RFC 5746 §3.3).
	renegotiationSuite = 0x00ff
	// greetingMessages is the number in our first flight, and so the sequence number of the next message and record.
	greetingMessages = 5
)

// Server is our side of a DTLS 1.2 handshake (RFC 6347 §4.2.4). It follows from the Secret and the ClientHello alone, so any
// holder can finish what another has begun. The messages, key schedule and cipher are pion's, whose own server draws
// randomness that cannot be saved. ICE has shown who the client is, so no cookie is asked for.
//
//	ClientHello                                                    ->
//	            <- Greeting:   ServerHello, Certificate, ServerKeyExchange, CertificateRequest, ServerHelloDone
//	Certificate, ClientKeyExchange, CertificateVerify, Finished    ->
//	            <- LastFlight: Finished
type Server struct {
	// Greeting is one datagram.
	Greeting []byte

	transcript                 []byte
	clientRandom, serverRandom [handshake.RandomLength]byte
	profile                    dtls.SRTPProtectionProfile
	exchange                   *ecdh.PrivateKey
}

// NewServer answers a ClientHello.
func NewServer(secret Secret, hello []byte) (*Server, error) {
	var offered handshake.MessageClientHello
	if err := offered.Unmarshal(hello[min(len(hello), handshake.HeaderLength):]); err != nil {
		return nil, err
	}
	s := &Server{transcript: slices.Clone(hello), clientRandom: offered.Random.MarshalFixed()}
	extensions, err := s.negotiate(&offered)
	if err != nil {
		return nil, err
	}
	s.serverRandom = [handshake.RandomLength]byte(secret.derive("random " + string(hello)))
	s.exchange, _ = ecdh.P256().NewPrivateKey(secret.scalar("exchange " + string(hello))) // A scalar is in range.
	return s, s.greet(secret, extensions)
}

func find[E extension.Extension](hello *handshake.MessageClientHello) (found E) {
	for _, offered := range hello.Extensions {
		if e, is := offered.(E); is {
			return e
		}
	}
	return found
}

func (s *Server) negotiate(hello *handshake.MessageClientHello) ([]extension.Extension, error) {
	srtp, curves := find[*extension.UseSRTP](hello), find[*extension.SupportedEllipticCurves](hello)
	switch {
	case !hello.Version.Equal(protocol.Version1_2) || find[*extension.UseExtendedMasterSecret](hello) == nil:
		return nil, errors.New("the client lacks DTLS 1.2 with the extended master secret")
	case !slices.Contains(hello.CipherSuiteIDs, cipherSuite) || curves != nil && !slices.Contains(curves.EllipticCurves, elliptic.P256):
		return nil, errors.New("the client lacks TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 with P-256")
	}
	best := slices.IndexFunc(profiles, func(p dtls.SRTPProtectionProfile) bool {
		return srtp != nil && slices.Contains(srtp.ProtectionProfiles, p)
	})
	if best < 0 {
		return nil, errors.New("the client has none of our SRTP profiles")
	}
	s.profile = profiles[best]
	extensions := []extension.Extension{&extension.UseExtendedMasterSecret{Supported: true}, &extension.UseSRTP{ProtectionProfiles: profiles[best : best+1]}}
	if find[*extension.RenegotiationInfo](hello) != nil || slices.Contains(hello.CipherSuiteIDs, renegotiationSuite) {
		extensions = append(extensions, &extension.RenegotiationInfo{})
	}
	return extensions, nil
}

func (s *Server) greet(secret Secret, extensions []extension.Extension) error {
	certificate, public := secret.certificate(), s.exchange.PublicKey().Bytes()
	parameters := []byte{byte(elliptic.CurveTypeNamedCurve), 0, byte(elliptic.P256), byte(len(public))} // RFC 8422 §5.4.
	digest := sha256.Sum256(slices.Concat(s.clientRandom[:], s.serverRandom[:], parameters, public))
	signed, err := certificate.PrivateKey.(crypto.Signer).Sign(nil, digest[:], crypto.SHA256)
	if err != nil {
		return err
	}
	hello := &handshake.MessageServerHello{Version: protocol.Version1_2, CipherSuiteID: new(cipherSuite), CompressionMethod: &protocol.CompressionMethod{}, Extensions: extensions}
	hello.Random.UnmarshalFixed(s.serverRandom)
	for i, message := range [greetingMessages]handshake.Message{
		hello,
		&handshake.MessageCertificate{Certificate: certificate.Certificate},
		&handshake.MessageServerKeyExchange{
			EllipticCurveType: elliptic.CurveTypeNamedCurve, NamedCurve: elliptic.P256, PublicKey: public,
			HashAlgorithm: hash.SHA256, SignatureAlgorithm: signature.ECDSA, Signature: signed,
		},
		&handshake.MessageCertificateRequest{
			CertificateTypes:        []clientcertificate.Type{clientcertificate.ECDSASign, clientcertificate.RSASign},
			SignatureHashAlgorithms: []signaturehash.Algorithm{{Hash: hash.SHA256, Signature: signature.ECDSA}, {Hash: hash.SHA256, Signature: signature.RSA}},
		},
		&handshake.MessageServerHelloDone{},
	} {
		data, err := newRecord(0, i, numbered(i, message)).Marshal()
		if err != nil {
			return err
		}
		s.Greeting, s.transcript = append(s.Greeting, data...), append(s.transcript, data[recordlayer.FixedHeaderSize:]...)
	}
	return nil
}

func numbered(sequence int, message handshake.Message) *handshake.Handshake {
	return &handshake.Handshake{Header: handshake.Header{MessageSequence: uint16(sequence)}, Message: message}
}

func newRecord(epoch uint16, sequence int, content protocol.Content) *recordlayer.RecordLayer {
	return &recordlayer.RecordLayer{Header: recordlayer.Header{Version: protocol.Version1_2, Epoch: epoch, SequenceNumber: uint64(sequence)}, Content: content}
}

// Finish takes the client's second flight, which is Complete.
func (s *Server) Finish(f *Flights) (Agreement, error) {
	certificate, exchange, proof := f.messages[1].data, f.messages[2].data, f.messages[3].data
	transcript := slices.Concat(s.transcript, certificate, exchange)
	client, err := verify(certificate[handshake.HeaderLength:], proof[handshake.HeaderLength:], transcript)
	if err != nil {
		return Agreement{}, fmt.Errorf("the client's certificate: %w", err)
	}
	master, err := s.masterSecret(exchange[handshake.HeaderLength:], transcript)
	if err != nil {
		return Agreement{}, fmt.Errorf("the client's key: %w", err)
	}
	// With SHA-256 and these sizes, none of the key schedule can fail.
	keys, _ := prf.GenerateEncryptionKeys(master, s.clientRandom[:], s.serverRandom[:], 0, keySize, ivSize, sha256.New)
	block := KeyBlock(slices.Concat(keys.ServerWriteKey, keys.ServerWriteIV, keys.ClientWriteKey, keys.ClientWriteIV))
	lastFlight, err := finished(block.cipher(), master, f.finished, append(transcript, proof...))
	if err != nil {
		return Agreement{}, fmt.Errorf("the client's Finished: %w", err)
	}
	agreed, err := agree(exporter{s, master}, s.profile, false, client)
	agreed.LastFlight, agreed.KeyBlock = lastFlight, block
	return agreed, err
}

// verify returns the client's certificate, if its key has signed the transcript.
func verify(certificate, proof, transcript []byte) ([]byte, error) {
	var chain handshake.MessageCertificate
	var signed handshake.MessageCertificateVerify
	if err := errors.Join(chain.Unmarshal(certificate), signed.Unmarshal(proof)); err != nil {
		return nil, err
	}
	if len(chain.Certificate) == 0 {
		return nil, errors.New("there is none")
	}
	parsed, err := x509.ParseCertificate(chain.Certificate[0])
	if err != nil {
		return nil, err
	}
	algorithm := x509.ECDSAWithSHA256
	if signed.SignatureAlgorithm == signature.RSA {
		algorithm = x509.SHA256WithRSA
	}
	return parsed.Raw, parsed.CheckSignature(algorithm, transcript, signed.Signature)
}

// masterSecret is the extended one (RFC 7627 §4).
func (s *Server) masterSecret(exchange, transcript []byte) ([]byte, error) {
	theirs := handshake.MessageClientKeyExchange{KeyExchangeAlgorithm: dtls.CipherSuiteKeyExchangeAlgorithmEcdhe}
	if err := theirs.Unmarshal(exchange); err != nil {
		return nil, err
	}
	shared, err := prf.PreMasterSecret(theirs.PublicKey, s.exchange.Bytes(), elliptic.P256)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(transcript)
	return prf.ExtendedMasterSecret(shared, digest[:], sha256.New)
}

// finished checks the client's record, and returns ours.
func finished(cipher *ciphersuite.GCM, master, record, transcript []byte) ([]byte, error) {
	expected, _ := prf.VerifyDataClient(master, transcript, sha256.New)
	plain, err := cipher.Decrypt(recordlayer.Header{}, slices.Clone(record))
	if err != nil {
		return nil, err
	}
	theirs := plain[recordlayer.FixedHeaderSize:]
	if len(theirs) <= handshake.HeaderLength || !hmac.Equal(theirs[handshake.HeaderLength:], expected) {
		return nil, errors.New("it is for another transcript")
	}
	ours, _ := prf.VerifyDataServer(master, append(transcript, theirs...), sha256.New)
	last := newRecord(1, 0, numbered(greetingMessages, &handshake.MessageFinished{VerifyData: ours}))
	change, changeErr := newRecord(0, greetingMessages, &protocol.ChangeCipherSpec{}).Marshal()
	raw, rawErr := last.Marshal()
	if err := errors.Join(changeErr, rawErr); err != nil {
		return nil, err
	}
	sealed, err := cipher.Encrypt(last, raw)
	return append(change, sealed...), err
}

// exporter is that of RFC 5705 §4, without a context.
type exporter struct {
	server *Server
	master []byte
}

func (e exporter) ExportKeyingMaterial(label string, _ []byte, size int) ([]byte, error) {
	return prf.PHash(e.master, slices.Concat([]byte(label), e.server.clientRandom[:], e.server.serverRandom[:]), size, sha256.New)
}
