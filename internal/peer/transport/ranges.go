package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
)

var errOutsideRanges = errors.New("outside the allowed endpoint ranges")

// addressKind says from where an IP address can be reached.
type addressKind int

const (
	unusableAddress addressKind = iota // Unspecified, multicast or broadcast.
	loopbackAddress
	linkLocalAddress
	privateAddress
	publicAddress
)

// sharedAddressSpace is that of RFC 6598, which providers use like private addresses.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

func classifyAddress(address netip.Addr) addressKind {
	switch address = address.WithZone("").Unmap(); {
	case address.IsLoopback():
		return loopbackAddress
	case address.IsLinkLocalUnicast():
		return linkLocalAddress
	case address.IsPrivate() || sharedAddressSpace.Contains(address):
		return privateAddress
	case address.IsGlobalUnicast():
		return publicAddress
	}
	return unusableAddress
}

// isEndpointAllowed applies Config.EndpointRanges to an address of a worker of p.
func (t *Transport) isEndpointAllowed(ctx context.Context, p *peer, address netip.Addr) bool {
	if ranges := t.config.EndpointRanges; len(ranges) > 0 {
		return slices.ContainsFunc(ranges, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
	}
	kind := classifyAddress(address)
	if kind == publicAddress || kind == unusableAddress {
		return kind == publicAddress
	}
	// A peer controls the DNS records of its host name, so that counts only if this operator's own address agrees.
	rosterAddress := p.getStatus().rosterAddress
	_, err := netip.ParseAddrPort(rosterAddress)
	isTrusted := err == nil || t.hasAddressKind(ctx, t.config.Roster[t.config.Self-1].Address, kind)
	return isTrusted && t.hasAddressKind(ctx, rosterAddress, kind)
}

// hasAddressKind reports whether any IP address of HOST:PORT is of kind.
func (t *Transport) hasAddressKind(ctx context.Context, hostPort string, kind addressKind) bool {
	host, _, _ := net.SplitHostPort(hostPort)
	addresses, _ := t.dialer.resolveHost(ctx, host) // After an error, no address has the kind.
	return slices.ContainsFunc(addresses, func(text string) bool {
		address, _ := netip.ParseAddr(text)
		return classifyAddress(address) == kind
	})
}
