package operator

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/operator/operatordir"
)

func TestCertificateCredentialIsReloadedTwiceBeforeItExpires(t *testing.T) {
	directory, credentials := new(operatordir.Directory), t.TempDir()
	directory.Config.TLSCertificate = "fullchain.pem"
	if err := os.WriteFile(filepath.Join(credentials, "fullchain.pem"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for path, expectedCount := range map[string]int{credentials: 2, "": 0} {
		t.Setenv("CREDENTIALS_DIRECTORY", path)
		synctest.Test(t, func(t *testing.T) {
			certificate, count := &tls.Certificate{Leaf: &x509.Certificate{NotAfter: time.Now().AddDate(0, 0, 10)}}, 0
			for (&certificateLoader{directory: directory, certificate: certificate, loadedAt: time.Now()}).waitForStaleCredential(t.Context()) {
				if margin := time.Until(certificate.Leaf.NotAfter); margin != credentialReloadMargins[count] {
					t.Errorf("exit %d comes %v before the expiry", count, margin)
				}
				count++
			}
			if count != expectedCount {
				t.Errorf("%d exits, expected %d", count, expectedCount)
			}
		})
	}
}
