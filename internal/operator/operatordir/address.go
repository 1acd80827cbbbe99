package operatordir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"petrel.example/petrel/protocol"
)

// Endpoint is a host and a TCP port, normalized so that equal endpoints compare equal.
type Endpoint struct {
	Host string
	Port int
}

// ParseEndpoint parses a valid [HOST]:PORT.
func ParseEndpoint(address string) Endpoint {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	if host = strings.TrimSuffix(strings.ToLower(host), "."); host == "localhost" {
		host = "127.0.0.1"
	} else if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return Endpoint{host, port}
}

// ParseAPIURL returns the endpoint of a valid api_url, and its path without a trailing slash.
func ParseAPIURL(apiURL string) (endpoint Endpoint, path string) {
	parsed, _ := url.Parse(apiURL)
	port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	return ParseEndpoint(net.JoinHostPort(parsed.Hostname(), port)), strings.TrimRight(parsed.Path, "/")
}

// getIP returns the zero address for a host name.
func (e Endpoint) getIP() netip.Addr {
	ip, _ := netip.ParseAddr(e.Host)
	return ip
}

// isWildcard reports whether a listener on e binds every interface.
func (e Endpoint) isWildcard() bool { return e.Host == "" || e.getIP().IsUnspecified() }

// conflictsWith reports whether a machine cannot listen on both e and other.
func (e Endpoint) conflictsWith(other Endpoint) bool {
	return e.Port != 0 && e.Port == other.Port && (e.Host == other.Host || e.isWildcard() || other.isWildcard())
}

// invalidNamePattern matches a host name with an empty label or a numeric last label.
var invalidNamePattern = regexp.MustCompile(`^\.|\.\.|(^|\.)[0-9]*$`)

func (e Endpoint) checkDialable() error {
	switch ip := e.getIP(); {
	case ip.IsUnspecified():
		return fmt.Errorf("%s is an address to listen on, which nobody can dial; expected the machine's public name or address", e.Host)
	case ip.IsMulticast() || e.Host == "255.255.255.255":
		return fmt.Errorf("%s is a multicast or broadcast address, which TCP cannot use", e.Host)
	case !ip.IsValid() && (invalidNamePattern.MatchString(e.Host) || strings.Contains(e.Host, ":")):
		return fmt.Errorf("%s is neither an IP address nor a host name", e.Host)
	}
	return nil
}

// describeScope says who can reach e if that is not the whole Internet, or returns "".
func (e Endpoint) describeScope() string {
	switch ip := e.getIP(); {
	case ip.IsLoopback():
		return "a loopback address, which only the same machine can reach"
	case ip.IsPrivate() || ip.IsLinkLocalUnicast():
		return "a private address, which only the same network can reach"
	}
	return ""
}

// CheckAddresses refuses public addresses that are valid in a network file, but
// cannot work. operator has passed protocol.Operator.Validate.
func CheckAddresses(operator protocol.Operator) error {
	api, _ := ParseAPIURL(operator.APIURL)
	peer := ParseEndpoint(operator.PeerAddress)
	if err := api.checkDialable(); err != nil {
		return fmt.Errorf("api_url %q: %w", operator.APIURL, err)
	}
	if err := CheckAPIPort(operator.APIURL); err != nil {
		return err
	}
	if err := peer.checkDialable(); err != nil {
		return fmt.Errorf("peer_address %q: %w", operator.PeerAddress, err)
	}
	if api == peer {
		return fmt.Errorf("api_url %q and peer_address %q have the same host and port; each needs its own port", operator.APIURL, operator.PeerAddress)
	}
	return nil
}

// ListAddressWarnings describes public addresses of a valid operator that can
// work, but are unlikely to be intended.
func ListAddressWarnings(operator protocol.Operator) (warnings []string) {
	api, path := ParseAPIURL(operator.APIURL)
	apiScope, peerScope := api.describeScope(), ParseEndpoint(operator.PeerAddress).describeScope()
	if apiScope != "" {
		warnings = append(warnings, fmt.Sprintf("api_url %s has %s", operator.APIURL, apiScope))
	}
	if peerScope != "" {
		warnings = append(warnings, fmt.Sprintf("peer_address %s is %s", operator.PeerAddress, peerScope))
	}
	if path != "" {
		warnings = append(warnings, fmt.Sprintf("api_url %s has a path: clients will request %s/v1/status, so a proxy must remove %[2]s", operator.APIURL, path))
	}
	return warnings
}

// Listen binds address, the value of the key configKey in config.toml.
func Listen(configKey, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("%s: %w; a port below 1024 needs CAP_NET_BIND_SERVICE, as in the operator's shell of docs/operations.md", configKey, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", configKey, err)
	}
	return listener, nil
}
