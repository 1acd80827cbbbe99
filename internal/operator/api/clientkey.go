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
// own client's address to a header, so that list is read from its end for as
// long as the address that vouches for the next is in trustedProxies. A TCP peer on
// loopback is always trusted.
func findClientAddress(request *http.Request, trustedProxies []netip.Prefix) netip.Addr {
	address := parseRemoteAddress(request.RemoteAddr)
	if !address.IsLoopback() && !isTrustedProxy(address, trustedProxies) {
		return address
	}
	for _, text := range slices.Backward(listForwardedAddresses(request.Header)) {
		forwarded, isValid := parseForwardedAddress(text)
		if !isValid {
			break
		}
		address = forwarded
		if !isTrustedProxy(address, trustedProxies) {
			break
		}
	}
	return address
}

// isTrustedProxy matches an IPv4 address also against the form in which a dual-stack socket shows it.
func isTrustedProxy(address netip.Addr, trustedProxies []netip.Prefix) bool {
	return slices.ContainsFunc(trustedProxies, func(proxies netip.Prefix) bool {
		isMapped := proxies.Addr().Is4In6() && proxies.Contains(netip.AddrFrom16(address.As16()))
		return isMapped || proxies.Contains(address.Unmap().WithZone(""))
	})
}

// listForwardedAddresses returns the elements of the first header that is present. A client can choose the header
// only behind a proxy that passes X-Forwarded-For unchanged, where it can write that one too.
func listForwardedAddresses(header http.Header) []string {
	splitList := func(name string) []string {
		elements := strings.Split(strings.Join(header.Values(name), ","), ",")
		return slices.DeleteFunc(elements, func(element string) bool { return strings.TrimSpace(element) == "" })
	}
	if addresses := splitList("X-Forwarded-For"); len(addresses) > 0 {
		return addresses
	}
	elements := splitList("Forwarded")
	for index, element := range elements {
		elements[index] = ""
		for pair := range strings.SplitSeq(element, ";") {
			if name, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(name, "for") {
				elements[index] = value
			}
		}
	}
	if len(elements) > 0 {
		return elements
	}
	return splitList("X-Real-Ip")
}

// parseForwardedAddress accepts quotes, brackets and a port, also after an IPv6 address without brackets.
func parseForwardedAddress(text string) (address netip.Addr, isValid bool) {
	text = strings.Trim(text, " \t\"")
	address, err := netip.ParseAddr(strings.Trim(text, "[]"))
	if colon := strings.LastIndexByte(text, ':'); err != nil && colon >= 0 {
		address, err = netip.ParseAddr(strings.Trim(text[:colon], "[]"))
	}
	return address, err == nil
}

// parseRemoteAddress returns the zero address for a connection that is not TCP.
func parseRemoteAddress(remoteAddress string) netip.Addr {
	addressPort, _ := netip.ParseAddrPort(remoteAddress)
	return addressPort.Addr()
}
