package operatordir

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/protocol"
)

// ErrInitialized means that a directory already belongs to an operator with other settings.
var ErrInitialized = errors.New("operator directory is already initialized")

// InitOptions describes a new operator.
type InitOptions struct {
	// Network, if set, is the running network that the operator will join.
	Network                   *protocol.Network
	Name, APIURL, PeerAddress string
	// Config is the content of config.toml. Empty listen addresses are derived
	// from APIURL and PeerAddress.
	Config Config
	// IdentityKey, if set, is kept from a predecessor network instead of generated.
	IdentityKey ed25519.PrivateKey
	// Passphrase, if set, encrypts the new key files. Existing ones must then be encrypted too.
	Passphrase string
}

// Validate checks the name and all addresses.
func (o InitOptions) Validate() error {
	// The identity key may not exist yet. Any key gives the same verdict.
	publicKey, _, _ := ed25519.GenerateKey(nil)
	operator := protocol.Operator{Name: o.Name, APIURL: o.APIURL, PeerAddress: o.PeerAddress, IdentityKey: protocol.PublicKey(publicKey)}
	if err := operator.Validate(); err != nil {
		return err
	}
	if err := CheckAddresses(operator); err != nil {
		return err
	}
	if apiURL, _ := url.Parse(o.APIURL); apiURL.Scheme == "http" && o.Config.TLSCertificate != "" {
		return fmt.Errorf("api_url %q is plain HTTP, but with tls_certificate the operator serves only HTTPS", o.APIURL)
	}
	return o.deriveConfig().validate()
}

// deriveConfig fills in the listen addresses from a valid APIURL and PeerAddress.
func (o InitOptions) deriveConfig() Config {
	config := o.Config
	apiURL, _ := url.Parse(o.APIURL)
	peerHost, peerPortText, _ := net.SplitHostPort(o.PeerAddress)
	peerPort, _ := strconv.Atoi(peerPortText)

	apiListen := "127.0.0.1:8080" // For a reverse proxy that terminates HTTPS.
	if apiURL.Scheme == "http" {
		apiListen = deriveListenAddress(apiURL.Hostname(), cmp.Or(apiURL.Port(), "80"))
	} else if config.TLSCertificate != "" {
		apiListen = deriveListenAddress(apiURL.Hostname(), cmp.Or(apiURL.Port(), "443"))
	}
	config.APIListen = cmp.Or(config.APIListen, apiListen)
	config.PeerListen = cmp.Or(config.PeerListen, deriveListenAddress(peerHost, peerPortText))
	// The admin port ends in the last four digits of the peer port, so that
	// operators on one machine, such as during a handover, get different ones.
	adminPort := 10000 + peerPort%10000
	for adminPort == ParseEndpoint(config.PeerListen).Port || adminPort == ParseEndpoint(config.APIListen).Port {
		adminPort += 10000
	}
	config.AdminListen = cmp.Or(config.AdminListen, fmt.Sprintf("127.0.0.1:%d", adminPort))
	return config
}

// DeriveListenAddress returns the address to bind so that address, a HOST:PORT, can be dialled.
func DeriveListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	return deriveListenAddress(host, port)
}

// deriveListenAddress keeps a loopback host. Any other host may be the address of
// a NAT gateway, so it becomes every interface.
func deriveListenAddress(host, port string) string {
	if !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return net.JoinHostPort(host, port)
}

// Init creates the files of an operator directory that are missing, and returns
// the content of operator.json. It never changes a file, so it can be rerun after
// an interruption.
func Init(path string, options InitOptions) (protocol.Operator, error) {
	if err := options.Validate(); err != nil {
		return protocol.Operator{}, err
	}
	if err := createPrivateFiles(&Directory{Path: path}, options); err != nil {
		return protocol.Operator{}, err
	}
	directory, err := Open(path)
	if err != nil {
		return protocol.Operator{}, err
	}
	shareKey, err := directory.ReadShareKey()
	if err != nil {
		return protocol.Operator{}, err
	}
	if options.IdentityKey != nil && !options.IdentityKey.Equal(directory.IdentityKey) {
		return protocol.Operator{}, fmt.Errorf("%w: %s has another identity key", ErrInitialized, path)
	}
	if err := checkSameSettings(directory, options.Config); err != nil {
		return protocol.Operator{}, err
	}
	if err := directory.createNetworkFile(options.Network); err != nil {
		return protocol.Operator{}, err
	}
	operator := protocol.Operator{
		Name: options.Name, APIURL: options.APIURL, PeerAddress: options.PeerAddress,
		IdentityKey: directory.GetPublicKey(), ShareKey: protocol.PublicKey(shareKey.PublicKey().Bytes()),
	}
	return operator, createOperatorFile(directory.GetPath(OperatorName), operator)
}

// createNetworkFile writes network, unless that is nil, or checks that the existing file has its ID.
func (d *Directory) createNetworkFile(network *protocol.Network) error {
	if network == nil {
		return nil
	} else if err := ignoreExisting(durable.CreateFile(d.GetPath(NetworkName), network.Encode(), 0o644)); err != nil {
		return err
	}
	existing, err := d.LoadNetwork()
	if err == nil && existing.ID != network.ID {
		return fmt.Errorf("%w: %s belongs to network %s", ErrInitialized, d.GetPath(NetworkName), existing.ID)
	}
	return err
}

// checkSameSettings returns ErrInitialized if a listen address or a TLS file is set in requested, and differs in config.toml.
func checkSameSettings(d *Directory, requested Config) error {
	for _, setting := range []struct{ key, stored, requested string }{
		{"api_listen", d.Config.APIListen, requested.APIListen},
		{"peer_listen", d.Config.PeerListen, requested.PeerListen},
		{"admin_listen", d.Config.AdminListen, requested.AdminListen},
		{"pool_listen", d.Config.PoolListen, requested.PoolListen},
		{"tls_certificate", d.Config.TLSCertificate, requested.TLSCertificate},
		{"tls_key", d.Config.TLSKey, requested.TLSKey},
	} {
		if setting.requested != "" && setting.requested != setting.stored {
			return fmt.Errorf("%w: %s has %s %q, not %q; edit that file, or use a new directory", ErrInitialized, d.GetPath(ConfigName), setting.key, setting.stored, setting.requested)
		}
	}
	return nil
}

func createPrivateFiles(d *Directory, options InitOptions) error {
	if paths := d.listUnencryptedKeys(); options.Passphrase != "" && len(paths) > 0 {
		return fmt.Errorf("%w with unencrypted keys; encrypt them with \"petrel key encrypt %s\"", ErrInitialized, strings.Join(paths, " "))
	}
	// A key that is missing after operator.json was written is lost or destroyed.
	// A new one in its place would only hide that.
	if _, err := ReadOperatorFile(d.GetPath(OperatorName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.MakeDirectory(d.Path, 0o700); err != nil {
		return err
	}
	configText, err := toml.Marshal(options.deriveConfig())
	if err != nil {
		return err
	}
	if err := createKeys(d, options); err != nil {
		return err
	}
	return ignoreExisting(durable.CreateFile(d.GetPath(ConfigName), configText, 0o644))
}

func createKeys(d *Directory, options InitOptions) (err error) {
	identityPath, sharePath := d.GetPath(IdentityKeyName), d.GetPath(ShareKeyName)
	// After an interruption, the missing key gets the passphrase of the existing one.
	for path, kind := range map[string]keyfile.Kind{identityPath: keyfile.Identity, sharePath: keyfile.Share} {
		if keyfile.IsEncrypted(path) {
			if _, options.Passphrase, err = keyfile.ReadKey(path, kind); err != nil {
				return err
			}
		}
	}
	if options.IdentityKey == nil {
		err = keyfile.Generate(identityPath, keyfile.Identity, options.Passphrase)
	} else {
		err = keyfile.Create(identityPath, keyfile.Identity, options.IdentityKey.Seed(), options.Passphrase)
	}
	if err := ignoreExisting(err); err != nil {
		return err
	}
	return ignoreExisting(keyfile.Generate(sharePath, keyfile.Share, options.Passphrase))
}

func ignoreExisting(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}
