// Package proxy selects the proxy of a request from the environment. A user can rely
// on a proxy to hide their address from the operators, so a request either uses the
// proxy or fails. http.ProxyFromEnvironment instead connects directly if the proxy is
// in ALL_PROXY, is set only for the other scheme, or does not parse.
package proxy

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpproxy"
)

// ErrInvalidSetting marks a proxy variable that cannot be used.
var ErrInvalidSetting = errors.New("invalid proxy setting")

// NewSelector reads the environment and returns a value for http.Transport.Proxy.
// If any proxy variable is set, only loopback hosts and those in NO_PROXY are reached directly.
func NewSelector() func(*http.Request) (*url.URL, error) {
	httpProxy, httpErr := readProxy("HTTP_PROXY", "ALL_PROXY", "HTTPS_PROXY")
	httpsProxy, httpsErr := readProxy("HTTPS_PROXY", "ALL_PROXY", "HTTP_PROXY")
	// This configuration only matches hosts against the exemptions. Nothing connects to placeholder.
	const placeholder = "proxy.invalid"
	exemptions := httpproxy.Config{HTTPProxy: placeholder, HTTPSProxy: placeholder,
		NoProxy: cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))}
	selectPlaceholder := exemptions.ProxyFunc()
	return func(request *http.Request) (*url.URL, error) {
		if selected, err := selectPlaceholder(request.URL); selected == nil {
			return nil, err
		} else if request.URL.Scheme == "https" {
			return httpsProxy, httpsErr
		}
		return httpProxy, httpErr
	}
}

// NewSingleUseTransport returns a transport that gives each request a connection of its own, by the rules of NewSelector.
func NewSingleUseTransport() *http.Transport {
	return &http.Transport{Proxy: NewSelector(), DisableKeepAlives: true}
}

// NewOperatorClient returns a client for repeated requests to the API of other operators. It follows no redirect,
// so that none of them can direct a request at a third host.
func NewOperatorClient() *http.Client {
	return &http.Client{
		Transport:     &http.Transport{Proxy: NewSelector(), IdleConnTimeout: 30 * time.Second},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// readProxy parses the first of the variables that is set, in upper or lower case.
// It returns nil if none is set.
func readProxy(variables ...string) (*url.URL, error) {
	for _, variable := range variables {
		for _, name := range []string{variable, strings.ToLower(variable)} {
			if value := strings.TrimSpace(os.Getenv(name)); value != "" {
				return parseProxy(name, value)
			}
		}
	}
	return nil, nil
}

// parseProxy parses the value of the variable name. Its errors omit value, which can hold a password.
func parseProxy(name, value string) (*url.URL, error) {
	if !strings.Contains(value, "://") {
		value = "http://" + value
	}
	address, err := url.Parse(value)
	switch {
	case name == "HTTP_PROXY" && os.Getenv("REQUEST_METHOD") != "":
		return nil, fmt.Errorf("%w: a request header can set HTTP_PROXY in a CGI program; use http_proxy",
			ErrInvalidSetting)
	// An unescaped /, ? or # in a password ends the authority, so the start of the password would be taken for a port.
	case err != nil || address.Hostname() == "" || strings.Trim(address.Path, "/") != "" ||
		strings.ContainsAny(value, "?#"):
		return nil, fmt.Errorf("%w: expected %s to be SCHEME://[USER:PASSWORD@]HOST[:PORT], with USER and PASSWORD percent-encoded (%%25 for %%)", ErrInvalidSetting, name)
	case address.Scheme == "socks": // Desktop environments write this.
		address.Scheme = "socks5h"
	case !slices.Contains([]string{"http", "https", "socks5", "socks5h"}, address.Scheme):
		return nil, fmt.Errorf("%w: expected the scheme of %s to be http, https, socks5 or socks5h", ErrInvalidSetting,
			name)
	}
	return address, nil
}
