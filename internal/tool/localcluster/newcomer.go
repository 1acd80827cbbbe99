package localcluster

import (
	"path/filepath"
	"slices"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

// AddNewcomer creates an operator that is in no roster, with workerCount workers, and returns its number. That follows
// the numbers of all earlier operators. No other call may run at the same time.
func (c *Cluster) AddNewcomer(workerCount int) (operator int, err error) {
	basePort, reservation, err := ReservePorts()
	if err != nil {
		return 0, err
	}
	c.reservations, operator = append(c.reservations, reservation), len(c.operators)+1
	var poolPorts []int
	for port := basePort + 2; port < basePort+peerPortOffset; port++ {
		poolPorts = append(poolPorts, port)
	}
	created, err := c.createOperator(operator, slices.Repeat([]string{loopbackHost}, 1+workerCount), basePort+1, poolPorts)
	if err != nil {
		return 0, err
	}
	c.operators = append(c.operators, created)
	if c.workers, err = c.findWorkers(); err != nil {
		return 0, err
	}
	return operator, c.completeWorkers()
}

// GetOperator returns the entry of operator, whose Index is its number in the cluster.
func (c *Cluster) GetOperator(operator int) protocol.Operator { return c.operators[operator-1] }

// GetOperatorFilePath returns the path of the public operator.json of operator.
func (c *Cluster) GetOperatorFilePath(operator int) string {
	return filepath.Join(c.GetOperatorDirectory(operator), operatordir.OperatorName)
}
