// Package secret keeps private keys out of messages when a user passes a key
// where a path, a number or another value is expected.
package secret

import (
	"errors"
	"io/fs"
	"regexp"
)

// Placeholder replaces key material in a message.
const Placeholder = "[redacted]"

// minEchoSize is the length of the shortest prefix of a bare key that Redact removes.
const minEchoSize = 12

var (
	// markedKeyPattern matches a key that names its own format: Petrel's, age's or PEM.
	markedKeyPattern = regexp.MustCompile(`(?is)petrel-[a-z-]+-key-v\d+:\s*[0-9a-z+/=]+|AGE-SECRET-KEY-[0-9a-z-]+|-+BEGIN [a-z ]*PRIVATE KEY.*`)
	// bareKeyPattern matches 32 to 96 bytes in hexadecimal or base64, alone or after "NAME=".
	bareKeyPattern = regexp.MustCompile(`^(?:[\w-]+=)*?["'\s]*(?:(?:0[xX])?([[:xdigit:]]{60,192})|([0-9A-Za-z+/]{42,128}={1,2}|MC4CAQAw[0-9A-Za-z+/]{56}))["'\s]*$`)
	// userInfoPattern also matches a password with characters that a URL must escape.
	userInfoPattern = regexp.MustCompile(`(?i)\b(https?://)\S+@`)
	// queryPattern leaves the colon or the quote that follows a URL in a message.
	queryPattern = regexp.MustCompile(`(?i)\b(https?://[^\s?]*\?)\S*[^\s:"]`)
)

// RedactURLs returns message without the user name, password and query of any HTTP URL.
func RedactURLs(message string) string {
	message = userInfoPattern.ReplaceAllString(message, "${1}"+Placeholder+"@")
	return queryPattern.ReplaceAllString(message, "${1}"+Placeholder)
}

// ContainsKey reports whether text contains a private key that names its own format.
func ContainsKey(text string) bool { return markedKeyPattern.MatchString(text) }

// Redact returns message without key material and URL passwords. inputs are the values that the
// user supplied. A bare key looks like a hash or a public key, so every input
// of that form is removed, also if message truncates it or changes its case.
func Redact(message string, inputs ...string) string {
	message = markedKeyPattern.ReplaceAllLiteralString(message, Placeholder)
	for _, input := range inputs {
		match := bareKeyPattern.FindStringSubmatch(input)
		if match == nil {
			continue
		}
		key := match[1] + match[2]
		start := regexp.MustCompile("(?i)" + regexp.QuoteMeta(key[:minEchoSize]) + "[0-9a-z+/=]*")
		message = start.ReplaceAllStringFunc(message, func(echo string) string { return Placeholder + echo[min(len(key), len(echo)):] })
	}
	return RedactURLs(message)
}

// RedactError returns err with Redact applied to its message. It returns nil if err is nil.
func RedactError(err error, inputs ...string) error {
	if err == nil {
		return nil
	}
	if message := Redact(err.Error(), inputs...); message != err.Error() {
		return &redactedError{err, message}
	}
	return err
}

type redactedError struct {
	cause   error
	message string
}

func (e *redactedError) Error() string {
	if errors.Is(e.cause, fs.ErrNotExist) && e.message != RedactURLs(e.cause.Error()) {
		return e.message + "; the value looks like a private key, expected the path of a file"
	}
	return e.message
}

func (e *redactedError) Unwrap() error { return e.cause }
