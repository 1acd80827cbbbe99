# A renewed certificate in a systemd credential was ignored

Status: fixed

Found by a model's review of the manual. systemd reads credentials only at the start of a service, so the old certificate was served past its expiry.

With such a certificate, the operator exits eight days and one hour before the expiry, and the shipped unit restarts it. That costs up to two restarts for each certificate. It was not run under systemd.

Test: `operator.TestCertificateCredentialIsReloadedTwiceBeforeItExpires`.
