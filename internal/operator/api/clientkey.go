package api

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
)

type clientKeyContextKey struct{}

// GetClientKey identifies the client of a Backend.Submit call, for fair queuing.
// The key is a network address, so it must never be logged or stored.
func GetClientKey(ctx context.Context) string {
	key, _ := ctx.Value(clientKeyContextKey{}).(string)
	return key
}

func newClientContext(request *http.Request) context.Context {
	return context.WithValue(request.Context(), clientKeyContextKey{}, identifyClient(request))
}

// identifyClient returns the client key of request. A peer on loopback is trusted
// as a reverse proxy, which appends its client's address to X-Forwarded-For.
func identifyClient(request *http.Request) string {
	address := parseRemoteAddress(request.RemoteAddr)
	if address.IsLoopback() {
		list := strings.Join(request.Header.Values("X-Forwarded-For"), ",")
		if forwarded, err := netip.ParseAddr(strings.TrimSpace(list[strings.LastIndex(list, ",")+1:])); err == nil {
			address = forwarded
		}
	}
	return formatClientKey(address)
}

// parseRemoteAddress returns the zero address for a connection that is not TCP.
func parseRemoteAddress(remoteAddress string) netip.Addr {
	addressPort, _ := netip.ParseAddrPort(remoteAddress)
	return addressPort.Addr()
}

// formatClientKey returns an IPv4 address, or the /64 prefix of an IPv6 address,
// because one host controls a whole prefix.
func formatClientKey(address netip.Addr) string {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return address.String()
}
