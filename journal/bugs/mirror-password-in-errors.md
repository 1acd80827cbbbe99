# verify printed the password of a mirror's URL

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. An error for `--mirror http://USER:PASSWORD@HOST` repeated the URL as given, on standard error and in the JSON line.

The filter that removes keys from every command's error now also removes the user information of URLs, including a password that makes the URL malformed. The Go SDK's one error with a mirror's location uses it too.

Cost: none. Test: `TestErrorsOmitThePasswordOfAMirror` in `cmd/petrel`.
