package textfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestReadPEMFile(t *testing.T) {
	const block = "-----BEGIN CERTIFICATE-----\nAAEC\nAwQF\n-----END CERTIFICATE-----\n"
	const chain = block + block
	utf16Chain, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(chain)
	for text, expectedError := range map[string]string{
		chain:                                 "",
		utf16Chain:                            "",
		"\ufeff" + block + "\ufeff" + block:   "",
		strings.TrimSpace(chain):              "",
		strings.ReplaceAll(chain, "\n", "\r"): "",
		strings.ReplaceAll(chain, "\n", "\u00a0\r\n\r\n\t"): "",
		strings.TrimSpace(block) + block:                    "PEM block 1 is malformed",
		block + block[:40]:                                  "PEM block 2 is malformed",
		block + strings.Replace(block, "AAEC", "AA?C", 1):   "PEM block 2 is malformed",
	} {
		path := filepath.Join(t.TempDir(), "chain.pem")
		os.WriteFile(path, []byte(text), 0o600)
		actual, err := ReadPEMFile(path)
		if expectedError == "" && string(actual) != chain || expectedError != "" && (err == nil || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%q: text %q and error %v, expected error %q", text, actual, err, expectedError)
		}
	}
}
