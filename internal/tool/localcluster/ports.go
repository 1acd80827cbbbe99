package localcluster

import (
	"cmp"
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

	// A pool's ports follow those PortCount: the coordinator's pool_listen, and then
	// each worker's peer_listen, lan_listen, admin_listen and api_listen.
	workerPortCount = 4

	// ReservePorts stays below the ephemeral ports, which start at 16384 in some
	// sandboxes, so that no outgoing connection takes an idle operator's port. It stays above 10080, which fetch refuses.
	firstReservedPort = 10100
	endReservedPort   = 16300
)

func formatAddress(port int) string { return joinHostPort(loopbackHost, port) }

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

// selectPorts returns the base port and the ports of all pools. It reserves them until Close if options has no base port.
func (c *Cluster) selectPorts(options Options) (basePort int, poolPorts []int, err error) {
	count := options.countPoolPorts(options.OperatorCount)
	if basePort = options.BasePort; basePort != 0 {
		err = checkPorts(basePort, options.OperatorCount)
		for offset := range count {
			poolPorts = append(poolPorts, basePort+PortCount+offset)
			err = cmp.Or(err, checkAddressIsFree(formatAddress(poolPorts[offset])))
		}
		if err != nil {
			err = fmt.Errorf("%w; choose another base port than %d", err, basePort)
		}
		return basePort, poolPorts, err
	}
	for basePort == 0 || len(poolPorts) < count {
		block, reservation, err := ReservePorts()
		if err != nil {
			return 0, nil, err
		}
		c.reservations = append(c.reservations, reservation)
		for offset := 1; basePort != 0 && offset < PortCount; offset++ {
			poolPorts = append(poolPorts, block+offset)
		}
		basePort = cmp.Or(basePort, block)
	}
	return basePort, poolPorts, nil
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
