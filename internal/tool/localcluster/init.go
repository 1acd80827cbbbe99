package localcluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/protocol"
)

// proposalName is the file that exists in a cluster directory until key generation finishes.
const proposalName = "proposal.json"

// Options describes a cluster.
type Options struct {
	Directory string
	// Executable is the petrel binary. The default is the running one.
	Executable    string
	OperatorCount int
	// WorkerCounts repeats over the operators. A count of 0, or none, selects the in-process worker.
	WorkerCounts []int
	// Hosts, if set, replaces WorkerCounts with the result of ReadHosts. Key generation still runs on this machine.
	Hosts [][]string
	// BasePort starts the operators' PortCount ports, which those of the pools follow. If it is 0, free ports are
	// reserved until Cluster.Close.
	BasePort int
	// Parameters gets the current time if GenesisTime is zero, and the cluster's
	// own issuer key in addition to Issuers.
	Parameters protocol.Parameters
	// InheritedFiles stay open in each operator process until it exits.
	InheritedFiles []*os.File
}

// ValidateRoster checks the number of operators, the threshold, and the workers or hosts.
func (o Options) ValidateRoster() error {
	if o.OperatorCount < protocol.MinOperatorCount || o.OperatorCount > MaxOperatorCount {
		return fmt.Errorf("%d operators, expected %d to %d", o.OperatorCount, protocol.MinOperatorCount, MaxOperatorCount)
	}
	if o.Parameters.Threshold == 0 {
		return o.validateHosts()
	}
	return cmp.Or(protocol.ValidateThreshold(o.Parameters.Threshold, o.OperatorCount), o.validateHosts())
}

// Validate checks the options for a new cluster.
func (o Options) Validate() error {
	if err := o.ValidateRoster(); err != nil {
		return err
	}
	if maxBasePort := 1<<16 - PortCount - o.countPoolPorts(o.OperatorCount); o.BasePort < 0 || o.BasePort > maxBasePort {
		return fmt.Errorf("base port %d, expected 0 to %d", o.BasePort, maxBasePort)
	}
	// The issuer key does not exist yet. Any key gives the same verdict.
	parameters := o.completeParameters(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return parameters.Validate()
}

func (o Options) completeParameters(issuerKey ed25519.PrivateKey) protocol.Parameters {
	parameters := o.Parameters
	parameters.Issuers = append(slices.Clip(parameters.Issuers), protocol.PublicKey(issuerKey.Public().(ed25519.PublicKey)))
	if parameters.GenesisTime.IsZero() {
		parameters.GenesisTime = time.Now()
	}
	parameters.GenesisTime = parameters.GenesisTime.Truncate(time.Millisecond)
	return parameters
}

// IsInitialized reports whether key generation has finished in directory.
func IsInitialized(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, operatordir.NetworkName))
	return err == nil
}

// Open returns the cluster in options.Directory, with no operator running. Unless
// the directory is initialized, it first creates the operators and runs or resumes
// key generation. The caller must call Close.
func Open(ctx context.Context, options Options) (_ *Cluster, err error) {
	c := &Cluster{Directory: options.Directory, executable: options.Executable, inheritedFiles: options.InheritedFiles, processes: map[ProcessID]*Process{}}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if c.executable == "" {
		if c.executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if !IsInitialized(c.Directory) {
		if err := c.initialize(ctx, options); err != nil {
			return nil, err
		}
	}
	if err := c.loadNetwork(c.GetNetworkPath()); err != nil {
		return nil, err
	}
	if c.IssuerKey, err = keyfile.ReadSigningKey(c.GetIssuerKeyPath(), keyfile.Issuer); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) loadNetwork(path string) (err error) {
	if c.Network, err = protocol.LoadNetwork(path); err == nil {
		c.operators = slices.Clip(c.Network.Operators)
		c.workers, err = c.findWorkers()
	}
	return err
}

// listLocalPeerFlags returns the flags with which key generation stays on this machine, whatever the hosts in roster.
func listLocalPeerFlags(roster []protocol.Operator) (flags []string) {
	for _, operator := range roster {
		if host, port, _ := net.SplitHostPort(operatordir.DeriveListenAddress(operator.PeerAddress)); host == "" {
			flags = append(flags, fmt.Sprintf("--peer=%d=%s", operator.Index, net.JoinHostPort(loopbackHost, port)))
		}
	}
	return flags
}

func (c *Cluster) initialize(ctx context.Context, options Options) error {
	proposalPath := filepath.Join(c.Directory, proposalName)
	// After an interruption, some operators may have finished with the saved proposal.
	proposal, err := protocol.LoadNetworkProposal(proposalPath)
	if errors.Is(err, fs.ErrNotExist) {
		if proposal, err = c.createOperators(ctx, options); err == nil {
			err = durable.CreateFile(proposalPath, proposal.Encode(), 0o644)
		}
	}
	if err != nil {
		return err
	}
	arguments := append(listLocalPeerFlags(proposal.Operators), "--expect", proposal.Fingerprint().String(), "--", proposalPath)
	err = runForOperators(ctx, proposal.OperatorCount(), func(ctx context.Context, operator int) error {
		if err := c.startSubcommand(operator, "dkg", arguments...); err != nil {
			return err
		}
		if err := c.GetProcess(operator).Wait(ctx); err != nil {
			return fmt.Errorf("key generation at operator %d: %w", operator, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := c.loadNetwork(filepath.Join(c.GetOperatorDirectory(1), operatordir.NetworkName)); err != nil {
		return err
	}
	if err := c.completeWorkers(); err != nil {
		return err
	}
	networkText, err := os.ReadFile(filepath.Join(c.GetOperatorDirectory(1), operatordir.NetworkName))
	if err != nil {
		return err
	}
	if err := durable.CreateFile(c.GetNetworkPath(), networkText, 0o644); err != nil {
		return err
	}
	return os.Remove(proposalPath)
}

// createOperators writes the issuer key and the operator directories.
func (c *Cluster) createOperators(ctx context.Context, options Options) (_ *protocol.NetworkProposal, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	basePort, poolPorts, err := c.selectPorts(options)
	if err != nil {
		return nil, err
	}
	if err := durable.MakeDirectory(c.Directory, 0o755); err != nil {
		return nil, err
	}
	if err := keyfile.Generate(c.GetIssuerKeyPath(), keyfile.Issuer, ""); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	issuerKey, err := keyfile.ReadSigningKey(c.GetIssuerKeyPath(), keyfile.Issuer)
	if err != nil {
		return nil, err
	}
	roster := make([]protocol.Operator, options.OperatorCount)
	err = runForOperators(ctx, options.OperatorCount, func(_ context.Context, operator int) (err error) {
		poolPorts := poolPorts[options.countPoolPorts(operator-1):]
		roster[operator-1], err = c.createOperator(operator, options.listHosts(operator), basePort+operator, poolPorts)
		return err
	})
	return &protocol.NetworkProposal{Parameters: options.completeParameters(issuerKey), Operators: roster}, err
}

// createOperator writes the directories of an operator on hosts[0], and of its workers on the other hosts.
func (c *Cluster) createOperator(index int, hosts []string, port int, poolPorts []int) (protocol.Operator, error) {
	config, poolAddress := operatordir.NewDefaultConfig(), ""
	config.AdminListen = formatAddress(port + adminPortOffset)
	if len(hosts) > 1 {
		poolAddress, poolPorts = joinHostPort(hosts[0], poolPorts[0]), poolPorts[1:]
		config.PoolListen = operatordir.DeriveListenAddress(poolAddress)
	}
	operator, err := operatordir.Init(c.GetOperatorDirectory(index), operatordir.InitOptions{
		Name:        ProcessID{Operator: index}.String(),
		APIURL:      "http://" + joinHostPort(hosts[0], port+apiPortOffset),
		PeerAddress: joinHostPort(hosts[0], port+peerPortOffset),
		Config:      config,
		Network:     c.Network,
	})
	if err != nil {
		return operator, err
	}
	operator.Index = index
	return operator, c.createWorkers(operator, hosts[1:], poolAddress, poolPorts)
}

// runForOperators calls run concurrently for each operator index. The first error
// cancels the other calls.
func runForOperators(ctx context.Context, operatorCount int, run func(ctx context.Context, operator int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for offset := range operatorCount {
		tasks.Go(func() error { return run(ctx, offset+1) })
	}
	return tasks.Wait()
}
