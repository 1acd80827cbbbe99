package operatordir

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// The names in a worker's directory, beside DataName.
const (
	WorkerConfigName = "worker.toml"
	WorkerKeyName    = "worker.key"
)

// WorkerConfig is worker.toml.
type WorkerConfig struct {
	Version        int                `toml:"version"`
	Coordinator    string             `toml:"coordinator" comment:"HOST:PORT of the coordinator's pool_listen."`
	CoordinatorKey protocol.PublicKey `toml:"coordinator_key" comment:"The operator's identity key, and its network."`
	NetworkID      protocol.Hash      `toml:"network_id"`
	PeerAddress    string             `toml:"peer_address" comment:"HOST:PORT at which the other operators reach this worker."`
	PeerListen     string             `toml:"peer_listen" comment:"HOST:PORT on which to accept them. An empty HOST means every interface."`
	LANListen      string             `toml:"lan_listen" comment:"HOST:PORT on which to accept the pool's other workers. An empty HOST means\nthe interface that reaches the coordinator. '' also selects a free port."`
	APIListen      string             `toml:"api_listen" comment:"HOST:PORT on which to serve the public API to a load balancer, over plain HTTP, or ''."`
	CoordinatorAPI string             `toml:"coordinator_api" comment:"The URL of the coordinator's api_listen, which answers all requests but submissions and large downloads."`
	TrustedProxies []AddressRange     `toml:"trusted_proxies" comment:"Load balancers whose X-Forwarded-For names the client, such as ['10.0.0.0/24']."`
	AdminListen    string             `toml:"admin_listen" comment:"HOST:PORT for process metrics and pprof, or ''. It has no authentication: keep it private."`
	LogLevel       slog.Level         `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	LogFormat      string             `toml:"log_format" comment:"'text' for key=value lines, or 'json'."`
}

// NewDefaultWorkerConfig returns the value of every key that worker.toml may omit.
func NewDefaultWorkerConfig() WorkerConfig {
	return WorkerConfig{Version: configVersion, LogLevel: slog.LevelInfo, LogFormat: "text"}
}

// CheckDialAddress refuses an address, the value of key, that nobody can dial.
func CheckDialAddress(key, address string) error {
	if err := protocol.ValidatePeerAddress(address); err != nil {
		return fmt.Errorf("%s %q: expected HOST:PORT", key, address)
	}
	if err := ParseEndpoint(address).checkDialable(); err != nil {
		return fmt.Errorf("%s %q: %w", key, address, err)
	}
	return nil
}

// Complete derives an empty PeerListen from PeerAddress, and validates the result.
func (c *WorkerConfig) Complete() error {
	if c.Version != configVersion {
		return fmt.Errorf("version %d, expected %d", c.Version, configVersion)
	}
	c.PeerListen = cmp.Or(c.PeerListen, DeriveListenAddress(c.PeerAddress))
	return cmp.Or(
		CheckDialAddress("coordinator", c.Coordinator), CheckDialAddress("peer_address", c.PeerAddress),
		validateLogFormat(c.LogFormat), c.validateCoordinatorAPI(),
		validateListeners(listenerSetting{"peer_listen", c.PeerListen, true}, listenerSetting{"api_listen", c.APIListen, false},
			listenerSetting{"lan_listen", c.LANListen, false}, listenerSetting{"admin_listen", c.AdminListen, false}),
	)
}

func (c WorkerConfig) validateCoordinatorAPI() error {
	parsed, err := url.Parse(c.CoordinatorAPI)
	if c.APIListen != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("coordinator_api %q: api_listen needs a URL such as http://10.0.0.1:8080", c.CoordinatorAPI)
	}
	return nil
}

// NewLogger returns a logger with the configured level and format.
func (c WorkerConfig) NewLogger(output io.Writer) *slog.Logger {
	return newLogger(output, c.LogLevel, c.LogFormat)
}

// WorkerDirectory is the directory of a worker.
type WorkerDirectory struct {
	Path   string
	Config WorkerConfig
	Key    ed25519.PrivateKey
}

// CreateWorker makes the directory at path and its key, unless they exist. config is complete, and is written only
// by SaveConfig. It fails if the directory belongs to another pool or to an operator.
func CreateWorker(path string, config WorkerConfig) (_ *WorkerDirectory, err error) {
	d := &WorkerDirectory{Path: path, Config: config}
	if _, err := os.Stat(d.GetPath(ConfigName)); err == nil {
		return nil, fmt.Errorf("%s is an operator's directory; a worker needs its own", path)
	}
	existing, err := OpenWorker(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err == nil && (existing.Config.CoordinatorKey != config.CoordinatorKey || existing.Config.NetworkID != config.NetworkID) {
		return nil, fmt.Errorf("%s belongs to another operator or network; use a new directory", path)
	}
	if err := durable.MakeDirectory(path, 0o700); err != nil {
		return nil, err
	}
	if err := ignoreExisting(keyfile.Generate(d.GetPath(WorkerKeyName), keyfile.Worker, "")); err != nil {
		return nil, err
	}
	d.Key, err = keyfile.ReadSigningKey(d.GetPath(WorkerKeyName), keyfile.Worker)
	return d, err
}

// OpenWorker reads the configuration and the key in the directory at path.
func OpenWorker(path string) (*WorkerDirectory, error) {
	d := &WorkerDirectory{Path: path, Config: NewDefaultWorkerConfig()}
	text, err := textfile.ReadFile(d.GetPath(WorkerConfigName), maxFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; create a worker directory with \"petrel worker join\"", err)
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(decodeTOML(text, &d.Config), d.Config.Complete()); err != nil {
		return nil, fmt.Errorf("%s: %w", d.GetPath(WorkerConfigName), err)
	}
	d.Key, err = keyfile.ReadSigningKey(d.GetPath(WorkerKeyName), keyfile.Worker)
	return d, err
}

// SaveConfig replaces worker.toml.
func (d *WorkerDirectory) SaveConfig() error {
	text, err := toml.Marshal(d.Config)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.GetPath(WorkerConfigName), text, 0o644)
}

// GetPath returns the path of name in the directory.
func (d *WorkerDirectory) GetPath(name string) string { return filepath.Join(d.Path, name) }

// GetPublicKey returns the key that the coordinator's member list has.
func (d *WorkerDirectory) GetPublicKey() protocol.PublicKey {
	return protocol.PublicKey(d.Key.Public().(ed25519.PublicKey))
}
