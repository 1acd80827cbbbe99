package operatordir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInitRefusesAddressesThatCannotWork(t *testing.T) {
	for _, test := range []struct {
		apiURL, peerAddress string
		config              Config
		expected            string
	}{
		{"http://0.0.0.0:7100", "a.example:7200", Config{}, "nobody can dial"},
		{"http://a.example", "[::]:7200", Config{}, "nobody can dial"},
		{"http://a.example", "[::ffff:0.0.0.0]:7200", Config{}, "nobody can dial"},
		{"http://224.0.0.1", "a.example:7200", Config{}, "multicast or broadcast"},
		{"http://192.0.2.300", "a.example:7200", Config{}, "neither an IP address nor a host name"},
		{"http://a..example", "a.example:7200", Config{}, "neither an IP address nor a host name"},
		{"http://a.example", "0:7200", Config{}, "neither an IP address nor a host name"},
		{"http://a.example:7200", "A.example.:7200", Config{}, "the same host and port"},
		{"https://a.example", "a.example:443", Config{}, "the same host and port"},
		{"http://a.example:7200", "b.example:7200", Config{}, `api_listen ":7200" and peer_listen ":7200" have the same port`},
		{"https://a.example", "a.example:8080", Config{}, `api_listen "127.0.0.1:8080" and peer_listen ":8080"`},
		{"http://a.example", "a.example:7200", Config{AdminListen: "127.0.0.1:7200"}, "and admin_listen"},
		{"http://a.example", "a.example:7200", Config{TLSCertificate: "a", TLSKey: "b"}, "is plain HTTP"},
		{"http://a.example:17200", "a.example:7200", Config{}, ""},
		{"http://a.example:80", "b.example:80", Config{APIListen: "192.0.2.1:80", PeerListen: "192.0.2.2:80"}, ""},
	} {
		test.config.Version = configVersion
		err := InitOptions{Name: "a", APIURL: test.apiURL, PeerAddress: test.peerAddress, Config: test.config}.Validate()
		if (err == nil) != (test.expected == "") || (err != nil && !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%s and %s: error %v, expected %q", test.apiURL, test.peerAddress, err, test.expected)
		}
	}
}

func TestKeysComeFromSystemdCredentials(t *testing.T) {
	path, credentials := t.TempDir(), t.TempDir()
	operator, _ := Init(path, newTestOptions())
	for _, name := range []string{IdentityKeyName, ShareKeyName} {
		os.Chmod(filepath.Join(path, name), 0o440)
		os.Rename(filepath.Join(path, name), filepath.Join(credentials, name))
	}
	t.Setenv("CREDENTIALS_DIRECTORY", credentials)
	directory, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := directory.ReadShareKey(); err != nil || directory.GetPublicKey() != operator.IdentityKey || len(directory.ListWarnings()) > 0 {
		t.Errorf("error %v and warnings %q", err, directory.ListWarnings())
	}
}
