package operator

import (
	"context"
	"errors"
	"time"

	"petrel.example/petrel/internal/platform/retry"
)

// credentialReloadMargins are the times before the expiry of a certificate at which it is loaded again.
var credentialReloadMargins = []time.Duration{8 * 24 * time.Hour, time.Hour}

var errStaleCredential = errors.New("the HTTPS certificate expires soon: exiting, so that systemd loads its credential again")

// waitForStaleCredential returns true when the process must exit to get a renewed certificate, since
// systemd reads a credential only when it starts the service. It returns false for an ordinary
// file, after the last of credentialReloadMargins, and when ctx is done.
func (l *certificateLoader) waitForStaleCredential(ctx context.Context) bool {
	if name := l.directory.Config.TLSCertificate; l.directory.GetSecretPath(name) == l.directory.GetPath(name) {
		return false
	}
	certificate, _ := l.getCertificate(nil)
	for _, margin := range credentialReloadMargins {
		reloadTime := certificate.Leaf.NotAfter.Add(-margin)
		if !time.Now().Before(reloadTime) {
			continue
		}
		for time.Now().Before(reloadTime) {
			if retry.Sleep(ctx, certificateReloadInterval) != nil {
				return false
			}
		}
		return true
	}
	return false
}
