package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/protocol"
)

// ProcessID identifies an operator's coordinator, or with a Worker from 1, one of its workers.
type ProcessID struct{ Operator, Worker int }

// String returns the name of the process's directory.
func (id ProcessID) String() string {
	if id.Worker == 0 {
		return fmt.Sprintf("operator-%d", id.Operator)
	}
	return fmt.Sprintf("operator-%d-worker-%d", id.Operator, id.Worker)
}

// Describe returns id as a phrase for messages.
func (id ProcessID) Describe() string {
	if id.Worker == 0 {
		return fmt.Sprintf("operator %d", id.Operator)
	}
	return fmt.Sprintf("worker %d of operator %d", id.Worker, id.Operator)
}

// GetDirectory returns the directory of the process id.
func (c *Cluster) GetDirectory(id ProcessID) string { return filepath.Join(c.Directory, id.String()) }

// GetProcessLogPath returns the file that holds the output of every start of the process id.
func (c *Cluster) GetProcessLogPath(id ProcessID) string {
	return filepath.Join(c.Directory, "logs", id.String()+".log")
}

// ListWorkers returns the workers that the cluster was created with, for the given operators or else for all.
func (c *Cluster) ListWorkers(operators ...int) []ProcessID {
	return slices.DeleteFunc(slices.Clone(c.workers), func(id ProcessID) bool {
		return len(operators) > 0 && !slices.Contains(operators, id.Operator)
	})
}

// ListProcesses returns all operators, each followed by its workers.
func (c *Cluster) ListProcesses() (ids []ProcessID) {
	for _, operator := range c.operators {
		ids = append(append(ids, ProcessID{Operator: operator.Index}), c.ListWorkers(operator.Index)...)
	}
	return ids
}

func (c *Cluster) getMemberList(operator int) membership.MemberList {
	return membership.MemberList(filepath.Join(c.GetOperatorDirectory(operator), operatordir.WorkersName))
}

func formatWorkerName(worker int) string { return "worker-" + strconv.Itoa(worker) }

// findWorkers returns the members that have a directory in the cluster.
func (c *Cluster) findWorkers() (ids []ProcessID, err error) {
	for _, operator := range c.operators {
		members, err := c.getMemberList(operator.Index).Read()
		if err != nil {
			return nil, err
		}
		for _, member := range members {
			id := ProcessID{Operator: operator.Index}
			fmt.Sscanf(member.Name, "worker-%d", &id.Worker)
			if _, err := operatordir.OpenWorker(c.GetDirectory(id)); err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids, nil
}

// createWorkers writes the directories of one operator's workers, and enters them in its member list.
// They need the network ID, so they lack it until completeWorkers.
func (c *Cluster) createWorkers(operator protocol.Operator, hosts []string, poolAddress string, ports []int) error {
	for offset, host := range hosts {
		ports, config := ports[offset*workerPortCount:], operatordir.NewDefaultWorkerConfig()
		config.Coordinator, config.CoordinatorKey = poolAddress, operator.IdentityKey
		config.PeerAddress = joinHostPort(host, ports[0])
		config.LANListen = operatordir.DeriveListenAddress(joinHostPort(host, ports[1]))
		config.AdminListen = formatAddress(ports[2])
		config.APIListen, config.CoordinatorAPI = operatordir.DeriveListenAddress(joinHostPort(host, ports[3])), operator.APIURL
		if err := config.Complete(); err != nil {
			return err
		}
		directory, err := operatordir.CreateWorker(c.GetDirectory(ProcessID{operator.Index, offset + 1}), config)
		if err != nil {
			return err
		}
		member := membership.Member{Name: formatWorkerName(offset + 1), Key: directory.GetPublicKey()}
		if err := errors.Join(directory.SaveConfig(), c.getMemberList(operator.Index).Add(member)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) completeWorkers() error {
	for _, id := range c.workers {
		directory, err := operatordir.OpenWorker(c.GetDirectory(id))
		if err != nil {
			return err
		}
		directory.Config.NetworkID = c.Network.ID
		if err := directory.SaveConfig(); err != nil {
			return err
		}
	}
	entries, err := c.ListEntries()
	if err != nil || len(entries) == 0 {
		return err
	}
	text, _ := json.Marshal(entries) // A map of strings has an encoding.
	return os.WriteFile(filepath.Join(c.Directory, EntriesName), text, 0o644)
}

// EntriesName is the file of a cluster with pools that has the result of ListEntries, for "petrel loadgen --entries".
const EntriesName = "entries.json"

// ListEntries returns the HOST:PORT of the API of each worker, by operator.
func (c *Cluster) ListEntries() (map[int][]string, error) {
	entries := map[int][]string{}
	for _, id := range c.workers {
		directory, err := operatordir.OpenWorker(c.GetDirectory(id))
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(directory.Config.PeerAddress)
		if _, port, err := net.SplitHostPort(directory.Config.APIListen); err == nil {
			entries[id.Operator] = append(entries[id.Operator], net.JoinHostPort(host, port))
		}
	}
	return entries, nil
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// StartWorker starts "petrel worker run", with additional environment variables.
func (c *Cluster) StartWorker(id ProcessID, environment ...string) error {
	command := exec.Command(c.executable, "worker", "run", "--dir", c.GetDirectory(id))
	command.ExtraFiles, command.Env = c.inheritedFiles, append(command.Environ(), environment...)
	return c.startProcess(id, command)
}

// WaitUntilActive waits until the worker id is in its operator's layout. It fails if the worker exits first.
func (c *Cluster) WaitUntilActive(ctx context.Context, id ProcessID) error {
	source := client.New(c.Network, client.Options{RetryTimeout: time.Second})
	defer source.Close()
	return c.pollProcess(ctx, id, func() bool {
		status, err := source.GetOperator(id.Operator).GetStatus(ctx)
		return err == nil && slices.ContainsFunc(status.Workers, func(worker wire.WorkerStatus) bool {
			return worker.Name == formatWorkerName(id.Worker) && worker.State == wire.WorkerActive
		})
	})
}
