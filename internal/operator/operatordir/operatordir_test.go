package operatordir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
)

const minimalConfig = "api_listen = ':80'\npeer_listen = '[::1]:7200'\n"

func newTestOptions() InitOptions {
	return InitOptions{Name: "Alpha", APIURL: "http://alpha.example", PeerAddress: "alpha.example:7200", Config: Config{Version: 1}}
}

func TestInitNeverReplacesAKey(t *testing.T) {
	path, options := t.TempDir(), newTestOptions()
	first, err := Init(path, options)
	if err != nil {
		t.Fatal(err)
	}
	// An interrupted run leaves the keys without the later files.
	for _, missing := range [][]string{nil, {OperatorName}, {OperatorName, ConfigName}} {
		for _, name := range missing {
			os.Remove(filepath.Join(path, name))
		}
		if again, err := Init(path, options); err != nil || again != first {
			t.Errorf("rerun without %v returned %+v and %v, expected %+v", missing, again, err, first)
		}
	}
	renamed := options
	renamed.Name = "Beta"
	if _, err := Init(path, renamed); !errors.Is(err, ErrInitialized) {
		t.Errorf("error %v, expected %v", err, ErrInitialized)
	}
	os.Remove(filepath.Join(path, ShareKeyName))
	if _, err := Init(path, options); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error %v after the loss of share.key, expected %v", err, fs.ErrNotExist)
	}
}

func TestListenAddressesAreDerived(t *testing.T) {
	for _, test := range []struct{ apiURL, peerAddress, certificate, expected string }{
		{"http://alpha.example", "alpha.example:7200", "", ":80 :7200 127.0.0.1:17200"},
		{"https://alpha.example", "[2001:db8::1]:17200", "", "127.0.0.1:8080 :17200 127.0.0.1:27200"},
		{"https://alpha.example", "localhost:7200", "chain.pem", ":443 localhost:7200 127.0.0.1:17200"},
		{"http://127.0.0.1:7100", "[::1]:7201", "", "127.0.0.1:7100 [::1]:7201 127.0.0.1:17201"},
	} {
		c := InitOptions{APIURL: test.apiURL, PeerAddress: test.peerAddress, Config: Config{TLSCertificate: test.certificate}}.deriveConfig()
		if actual := c.APIListen + " " + c.PeerListen + " " + c.AdminListen; actual != test.expected {
			t.Errorf("listen addresses %q, expected %q", actual, test.expected)
		}
	}
}

func TestOpenReadsAnEditedConfig(t *testing.T) {
	path := t.TempDir()
	Init(path, newTestOptions())
	text := "\ufeff\n" + minimalConfig + "\n  LOG_LEVEL = 'debug' \nretention = \"48H\"\ntrusted_proxies = ['10.0.0.1', 'fd00::/8']\npeers = ['2=a:1', '3 = b:2']\n"
	os.WriteFile(filepath.Join(path, ConfigName), []byte(strings.ReplaceAll(text, "\n", "\r\n")), 0o644)
	directory, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	if c := directory.Config; c.LogLevel != slog.LevelDebug || c.Retention.Duration != 48*time.Hour || c.AdminListen != "127.0.0.1:0" ||
		fmt.Sprint(c.TrustedProxies) != "[10.0.0.1/32 fd00::/8]" {
		t.Errorf("config %+v", c)
	}
	if overrides, err := directory.GetPeerOverrides([]string{"3=[::1]:3"}); !maps.Equal(overrides, map[int]string{2: "a:1", 3: "[::1]:3"}) {
		t.Errorf("overrides %v with error %v", overrides, err)
	}
}

var invalidConfigs = map[string]string{
	minimalConfig + "retension = '1h'":                     `line 3: unknown key "retension"`,
	minimalConfig + "[tls]\nkey = 'a'":                     `line 3: unknown key "tls"`,
	minimalConfig + "retention = '30 days'":                `line 3: key "retention"`,
	minimalConfig + "retention = '6M'":                     `retention "6M": M could mean months or minutes`,
	minimalConfig + "mirror = 'm'\nprune_last_copy = true": `mirror and prune_last_copy`,
	minimalConfig + "retention = 30":                       `retention "30": expected a number and a unit`,
	minimalConfig + "retention = '-1h'":                    `line 3: key "retention"`,
	minimalConfig + "log_level = 'loud'":                   `line 3: key "log_level"`,
	minimalConfig + "admin_listen = 9100":                  `line 3: key "admin_listen"`,
	minimalConfig + "admin_listen = '9100'":                `admin_listen "9100": expected [HOST]:PORT`,
	minimalConfig + "tls_key = 'key.pem'":                  "tls_certificate and tls_key must be set together",
	minimalConfig + "peers = ['0=a:1']":                    `peer override "0=a:1"`,
	"\r\n\n" + minimalConfig + "x = 1":                     `line 5: unknown key "x"`,
	minimalConfig + "log_format = 'xml'":                   `log_format "xml"`,
	minimalConfig + "version =\u00a01":                     "line 3: unexpected character U+00A0",
	minimalConfig + "log_format = “json”":                  "line 3: unexpected character U+201C",
	minimalConfig + "trusted_proxies = ['a']":              "expected an IP address or a prefix",
	minimalConfig + "version = 2":                          "version 2, expected 1",
	"":                                                     `api_listen "": expected [HOST]:PORT`,
}

func TestInvalidConfigNamesTheKey(t *testing.T) {
	path := t.TempDir()
	for text, expected := range invalidConfigs {
		os.WriteFile(filepath.Join(path, ConfigName), []byte(text), 0o644)
		if _, err := Open(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(minimalConfig + "peers = ['1=a:1']\nretention = '1h'"))
	for text := range invalidConfigs {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if config, err := parseConfig(text); err == nil {
			encoded, _ := toml.Marshal(config)
			if again, err := parseConfig(encoded); err != nil || again.Retention != config.Retention || again.PeerListen != config.PeerListen {
				t.Errorf("round trip of %+v returned %+v and %v", config, again, err)
			}
		}
	})
}

func FuzzParseOperator(f *testing.F) {
	path := f.TempDir()
	Init(path, newTestOptions())
	valid, _ := os.ReadFile(filepath.Join(path, OperatorName))
	f.Add(valid)
	f.Add([]byte(`{"version":2}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if operator, err := parseOperator(text); err == nil {
			encoded, _ := json.Marshal(operatorDocument{1, operator})
			if again, err := parseOperator(encoded); again != operator || err != nil {
				t.Errorf("round trip of %+v returned %+v and %v", operator, again, err)
			}
		}
	})
}

func TestInitRefusesSettingsThatItWouldIgnore(t *testing.T) {
	path, options := t.TempDir(), newTestOptions()
	options.APIURL, options.Config.PeerListen = "https://alpha.example", ":7300"
	for range 2 {
		if _, err := Init(path, options); err != nil {
			t.Fatal(err)
		}
	}
	for key, config := range map[string]Config{
		"api_listen":      {Version: 1, APIListen: ":8081"},
		"peer_listen":     {Version: 1, PeerListen: ":7301"},
		"admin_listen":    {Version: 1, AdminListen: "127.0.0.1:9100"},
		"tls_certificate": {Version: 1, TLSCertificate: "chain.pem", TLSKey: "key.pem"},
	} {
		options.Config = config
		if _, err := Init(path, options); !errors.Is(err, ErrInitialized) || !strings.Contains(err.Error(), key) {
			t.Errorf("error %v, expected ErrInitialized for %s", err, key)
		}
	}
}
