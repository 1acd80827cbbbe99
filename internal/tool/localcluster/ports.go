package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
)

const (
	// PortCount is the number of consecutive ports that a cluster may use.
	PortCount = 100
	// MaxOperatorCount is the number of operators whose three ports fit in PortCount.
	MaxOperatorCount = (PortCount - 1) / 3

	// Operator i listens on the base port plus i plus one of these offsets.
	apiPortOffset   = 0
	peerPortOffset  = MaxOperatorCount
	adminPortOffset = 2 * MaxOperatorCount

	// ReservePorts stays below the ephemeral ports, which start at 16384 in some
	// sandboxes, so that no outgoing connection takes an idle operator's port. It stays above 10080, which fetch refuses.
	firstReservedPort = 10100
	endReservedPort   = 16300
)

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// ReservePorts finds PortCount free loopback ports. The reservation is a listener
// on the base port, which no operator uses: until it is closed, no other call in
// any process returns the same range.
func ReservePorts() (basePort int, reservation io.Closer, err error) {
	for _, block := range rand.Perm((endReservedPort - firstReservedPort) / PortCount) {
		basePort = firstReservedPort + block*PortCount
		if reservation, err = net.Listen("tcp", formatAddress(basePort)); err != nil {
			continue
		}
		if err = checkPorts(basePort, MaxOperatorCount); err == nil {
			return basePort, reservation, nil
		}
		reservation.Close()
	}
	return 0, nil, fmt.Errorf("no %d consecutive free ports from %d to %d: %w", PortCount, firstReservedPort, endReservedPort, err)
}

// checkPorts returns an error if a port of one of operatorCount operators is in use.
func checkPorts(basePort, operatorCount int) error {
	for _, offset := range []int{apiPortOffset, peerPortOffset, adminPortOffset} {
		for operator := 1; operator <= operatorCount; operator++ {
			if err := checkAddressIsFree(formatAddress(basePort + offset + operator)); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckAPIPorts returns an error if the API port of an operator is in use.
// WaitUntilReady would mistake the process that listens there for the operator.
func (c *Cluster) CheckAPIPorts() error {
	for _, operator := range c.Network.Operators {
		if err := checkAddressIsFree(strings.TrimPrefix(operator.APIURL, "http://")); err != nil {
			return fmt.Errorf("operator %d: %w", operator.Index, err)
		}
	}
	return nil
}

func checkAddressIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
