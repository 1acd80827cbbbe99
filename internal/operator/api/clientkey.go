package api

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"petrel.example/petrel/internal/platform/fairness"
)

type clientKeyContextKey struct{}

// GetClientKey identifies the client of a request or a Backend.Submit call, for fair queuing.
// The key is a network address, so it must never be logged or stored.
func GetClientKey(ctx context.Context) string {
	key, _ := ctx.Value(clientKeyContextKey{}).(string)
	return key
}

func withClientKey(ctx context.Context, clientKey string) context.Context {
	return context.WithValue(ctx, clientKeyContextKey{}, clientKey)
}

func identifyClient(request *http.Request, trustedProxies []netip.Prefix) string {
	return fairness.FormatClientKey(findClientAddress(request, trustedProxies))
}

// findClientAddress returns the address of the client of request. Each reverse proxy appends its
// own client's address to X-Forwarded-For, so the list is read from its end for as
// long as the address that vouches for the next is in trustedProxies. A TCP peer on
// loopback is always trusted.
func findClientAddress(request *http.Request, trustedProxies []netip.Prefix) netip.Addr {
	address := parseRemoteAddress(request.RemoteAddr)
	isTrusted := func() bool {
		return slices.ContainsFunc(trustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(address.Unmap()) })
	}
	if !address.IsLoopback() && !isTrusted() {
		return address
	}
	for _, text := range slices.Backward(strings.Split(strings.Join(request.Header.Values("X-Forwarded-For"), ","), ",")) {
		forwarded, err := netip.ParseAddr(strings.TrimSpace(text))
		if err != nil {
			break
		}
		if address = forwarded; !isTrusted() {
			break
		}
	}
	return address
}

// parseRemoteAddress returns the zero address for a connection that is not TCP.
func parseRemoteAddress(remoteAddress string) netip.Addr {
	addressPort, _ := netip.ParseAddrPort(remoteAddress)
	return addressPort.Addr()
}
