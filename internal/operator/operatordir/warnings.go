package operatordir

import (
	"crypto/tls"
	"fmt"
	"net/url"
	"time"

	"petrel.example/petrel/internal/platform/keyfile"
)

// LoadCertificate reads the files of tls_certificate and tls_key, which must be set.
func (d *Directory) LoadCertificate() (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(d.GetSecretPath(d.Config.TLSCertificate), d.GetSecretPath(d.Config.TLSKey))
	if err != nil {
		return nil, fmt.Errorf("tls_certificate and tls_key: %w", err)
	}
	return &certificate, nil
}

// ListWarnings describes the secrets that other users can read or change.
func (d *Directory) ListWarnings() []string {
	warnings := keyfile.ListModeWarnings(keyfile.OwnerOnly, d.GetSecretPath(IdentityKeyName), d.GetSecretPath(ShareKeyName))
	if d.Config.TLSKey != "" {
		// A group is the usual way to share a TLS key with the program that renews it.
		warnings = append(warnings, keyfile.ListModeWarnings(keyfile.OwnerAndGroup, d.GetSecretPath(d.Config.TLSKey))...)
	}
	return warnings
}

// ListListenerWarnings describes the local settings that are unlikely to work with
// the public addresses, or to be intended.
func (d *Directory) ListListenerWarnings(apiURL, peerAddress string) (warnings []string) {
	parsedURL, _ := url.Parse(apiURL)
	peer, peerListener := ParseEndpoint(peerAddress), ParseEndpoint(d.Config.PeerListen)
	if peerListener.Port != peer.Port || (peerListener.getIP().IsLoopback() && !peer.getIP().IsLoopback()) {
		warnings = append(warnings, fmt.Sprintf("peers will dial %s, so something must forward that to peer_listen %s", peerAddress, d.Config.PeerListen))
	}
	if ParseEndpoint(d.Config.AdminListen).describeScope() == "" {
		warnings = append(warnings, fmt.Sprintf("admin_listen %s has no authentication, and may be reachable from the Internet", d.Config.AdminListen))
	}
	if d.Config.TLSCertificate == "" {
		return warnings
	}
	certificate, err := d.LoadCertificate()
	if err != nil {
		return append(warnings, fmt.Sprintf("%v; install both files before key generation", err))
	}
	if err := certificate.Leaf.VerifyHostname(parsedURL.Hostname()); err != nil {
		warnings = append(warnings, fmt.Sprintf("tls_certificate: %v", err))
	}
	if expiry := certificate.Leaf.NotAfter; time.Now().After(expiry) {
		warnings = append(warnings, fmt.Sprintf("tls_certificate expired at %s", expiry.Format(time.RFC3339)))
	}
	return warnings
}
