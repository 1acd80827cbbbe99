package operatordir

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/url"
	"os"
	"time"

	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/platform/textfile"
)

// LoadCertificate reads the files of tls_certificate and tls_key, which must be set.
func (d *Directory) LoadCertificate() (*tls.Certificate, error) {
	chain, chainErr := textfile.ReadPEMFile(d.GetSecretPath(d.Config.TLSCertificate))
	key, keyErr := textfile.ReadPEMFile(d.GetSecretPath(d.Config.TLSKey))
	certificate, err := tls.X509KeyPair(chain, key)
	if err := cmp.Or(chainErr, keyErr, err); err != nil {
		return nil, fmt.Errorf("tls_certificate and tls_key: %w", err)
	}
	return &certificate, nil
}

// listUnencryptedKeys returns the paths of the directory's own key files that are not encrypted.
func (d *Directory) listUnencryptedKeys() (paths []string) {
	for _, path := range []string{d.GetPath(IdentityKeyName), d.GetPath(ShareKeyName)} {
		if _, err := os.Stat(path); err == nil && !keyfile.IsEncrypted(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// ListWarnings describes the secrets that other users can read or change, and a key
// that lacks the encryption of the other one.
func (d *Directory) ListWarnings() []string {
	warnings := keyfile.ListModeWarnings(keyfile.OwnerOnly, d.GetSecretPath(IdentityKeyName), d.GetSecretPath(ShareKeyName))
	if keyfile.IsEncrypted(d.GetPath(IdentityKeyName)) || keyfile.IsEncrypted(d.GetPath(ShareKeyName)) {
		for _, path := range d.listUnencryptedKeys() {
			warnings = append(warnings, fmt.Sprintf("%s is not encrypted, although the operator's other key is; encrypt it with \"petrel key encrypt\"", path))
		}
	}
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
