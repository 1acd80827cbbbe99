package operatordir

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"petrel.example/petrel/client/wire"

	"petrel.example/petrel/protocol"
)

const configVersion = 1

// Config is config.toml: the settings that are local to one operator.
type Config struct {
	Version             int            `toml:"version"`
	APIListen           string         `toml:"api_listen" comment:"HOST:PORT on which to serve the public API. An empty HOST means every interface."`
	PeerListen          string         `toml:"peer_listen" comment:"HOST:PORT on which to accept the other operators."`
	AdminListen         string         `toml:"admin_listen" comment:"HOST:PORT for metrics and pprof. It has no authentication: keep it private."`
	PoolListen          string         `toml:"pool_listen,omitempty" comment:"HOST:PORT on which to accept this operator's own workers. See docs/pools.md."`
	TLSCertificate      string         `toml:"tls_certificate" comment:"PEM files for serving the public API over HTTPS, relative to this directory.\nLeave both empty for plain HTTP, such as behind a reverse proxy."`
	TLSKey              string         `toml:"tls_key"`
	TrustedProxies      []AddressRange `toml:"trusted_proxies" comment:"Reverse proxies on other hosts whose X-Forwarded-For names the client, such as ['10.0.0.0/24'].\nOne on loopback is always trusted."`
	EndpointRanges      []AddressRange `toml:"endpoint_ranges,omitempty" comment:"The only addresses at which other operators' workers are dialled, such as ['10.8.0.0/16']."`
	Retention           Retention      `toml:"retention" comment:"How long to keep transcripts, such as '720h'. '0s' keeps them all.\nHeaders, input IDs and outputs are always kept."`
	Archive             string         `toml:"archive,omitempty" comment:"s3://BUCKET/PREFIX, or a directory, that takes all but the latest rounds. See docs/disks.md."`
	Mirror              string         `toml:"mirror,omitempty" comment:"URL or directory of a mirror. A transcript is pruned only once that has it.\nWithout a mirror, an operator that keeps all transcripts must have it."`
	ShouldPruneLastCopy bool           `toml:"prune_last_copy,omitempty" comment:"true prunes without either check. Rounds can then become unverifiable for good."`
	ShareCopyDirectory  string         `toml:"share_copy_directory,omitempty" comment:"A directory on another disk, outside every backup, for a second copy of each key share. See docs/keys.md."`
	LogLevel            slog.Level     `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	LogFormat           string         `toml:"log_format" comment:"'text' for key=value lines, or 'json'."`
	Peers               []string       `toml:"peers" comment:"Addresses to dial instead of the roster's, such as ['3=10.0.0.3:7200']."`
}

// AddressRange is an IP prefix that may also be written as a single address.
type AddressRange struct{ netip.Prefix }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *AddressRange) UnmarshalText(text []byte) (err error) {
	if address, err := netip.ParseAddr(string(text)); err == nil {
		r.Prefix = netip.PrefixFrom(address, address.BitLen())
	} else if r.Prefix, err = netip.ParsePrefix(string(text)); err != nil {
		return fmt.Errorf("%q: expected an IP address or a prefix such as '10.0.0.0/24'", text)
	}
	return nil
}

// ListPrefixes returns the prefix of each of ranges.
func ListPrefixes(ranges []AddressRange) (prefixes []netip.Prefix) {
	for _, r := range ranges {
		prefixes = append(prefixes, r.Prefix)
	}
	return prefixes
}

// Retention is a time.Duration that is written as text, such as "720h".
type Retention struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (r Retention) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Retention) UnmarshalText(text []byte) (err error) {
	if bytes.ContainsRune(text, 'M') {
		return fmt.Errorf("retention %q: M could mean months or minutes; write '720h' for a month, or m for minutes", text)
	}
	if r.Duration, err = time.ParseDuration(strings.ToLower(string(text))); err != nil || r.Duration < 0 {
		return fmt.Errorf("retention %q: expected a number and a unit of s, m or h, such as '720h'", text)
	}
	return nil
}

// NewDefaultConfig returns the value of every key that config.toml may omit.
func NewDefaultConfig() Config {
	return Config{Version: configVersion, AdminListen: "127.0.0.1:0", LogLevel: slog.LevelInfo, LogFormat: "text"}
}

// parseConfig parses and validates config.toml. An unknown key is an error.
func parseConfig(text []byte) (Config, error) {
	config := NewDefaultConfig()
	if err := decodeTOML(text, &config); err != nil {
		return Config{}, err
	}
	return config, config.validate()
}

// decodeTOML stores text through the pointer config. Its errors name the line.
func decodeTOML(text []byte, config any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(config)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		if key := invalid.Key(); len(key) > 0 {
			err = fmt.Errorf("key %q: %w", strings.Join(key, "."), err)
		}
		line, column := invalid.Position()
		// The parser names only the first byte of a character outside ASCII.
		if lines := bytes.Split(text, []byte("\n")); len(invalid.Key()) == 0 && line <= len(lines) && column <= len(lines[line-1]) {
			if character, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
				err = fmt.Errorf("unexpected character %#U", character)
			}
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

func (c Config) validate() error {
	if c.Version != configVersion {
		return fmt.Errorf("version %d, expected %d", c.Version, configVersion)
	}
	if (c.TLSCertificate == "") != (c.TLSKey == "") {
		return errors.New("tls_certificate and tls_key must be set together")
	}
	if c.ShouldPruneLastCopy && c.Mirror != "" {
		return errors.New("mirror and prune_last_copy exclude each other; set only one")
	}
	if err := wire.CheckLocation(strings.TrimSpace(c.Mirror)); err != nil {
		return fmt.Errorf("mirror: %w", err)
	}
	_, peersErr := ParsePeerOverrides(c.Peers)
	return errors.Join(validateLogFormat(c.LogFormat), peersErr, validateListeners(
		listenerSetting{"api_listen", c.APIListen, true}, listenerSetting{"peer_listen", c.PeerListen, true},
		listenerSetting{"admin_listen", c.AdminListen, true}, listenerSetting{"pool_listen", c.PoolListen, false},
	))
}

func validateLogFormat(format string) error {
	if !slices.Contains([]string{"", "text", "json"}, strings.ToLower(format)) {
		return fmt.Errorf("log_format %q: expected 'text' or 'json'", format)
	}
	return nil
}

type listenerSetting struct {
	key, address string
	isRequired   bool
}

func validateListeners(listeners ...listenerSetting) error {
	for i, listener := range listeners {
		if listener.address == "" && !listener.isRequired {
			continue
		}
		if err := validateListenAddress(listener.key, listener.address); err != nil {
			return err
		}
		for _, earlier := range listeners[:i] {
			if ParseEndpoint(earlier.address).conflictsWith(ParseEndpoint(listener.address)) {
				return fmt.Errorf("%s %q and %s %q have the same port; each needs its own port", earlier.key, earlier.address, listener.key, listener.address)
			}
		}
	}
	return nil
}

// NewLogger returns a logger with the configured level and format.
func (c Config) NewLogger(output io.Writer) *slog.Logger {
	return newLogger(output, c.LogLevel, c.LogFormat)
}

func newLogger(output io.Writer, level slog.Level, format string) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if strings.EqualFold(format, "json") {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func validateListenAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s %q: expected [HOST]:PORT", key, address)
	}
	return nil
}

// ParsePeerOverrides parses entries of the form INDEX=HOST:PORT, from Config.Peers
// and the --peer flag. A later entry for an index replaces an earlier one.
func ParsePeerOverrides(entries []string) (map[int]string, error) {
	overrides := map[int]string{}
	for _, entry := range entries {
		indexText, address, _ := strings.Cut(entry, "=")
		index, err := strconv.Atoi(strings.TrimSpace(indexText))
		if address = strings.TrimSpace(address); err != nil || index < 1 || protocol.ValidatePeerAddress(address) != nil {
			return nil, fmt.Errorf("peer override %q: expected INDEX=HOST:PORT", entry)
		}
		overrides[index] = address
	}
	return overrides, nil
}
