package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

// addClusterFlags adds the flags that describe a new cluster.
func addClusterFlags(command *cobra.Command) *localcluster.Options {
	options := &localcluster.Options{Parameters: protocol.NewDefaultParameters()}
	options.Parameters.RoundDuration, options.Parameters.MinRoundSize = 30*time.Second, 1
	command.Flags().StringVar(&options.Directory, "dir", "", "cluster directory `DIR` (required)")
	command.MarkFlagRequired("dir")
	command.Flags().IntVar(&options.BasePort, "base-port", 7100, "first of 100 loopback ports, which those of workers follow; 0 selects free ones")
	addRosterFlags(command, options)
	addParameterFlags(command, &options.Parameters)
	return options
}

func addRosterFlags(command *cobra.Command, options *localcluster.Options) {
	command.Flags().IntVar(&options.OperatorCount, "operators", 9, "number of operators")
	command.Flags().IntSliceVar(&options.WorkerCounts, "workers", nil,
		"`N` worker processes for each operator; a list such as 1,2,4 repeats over them (default in the operator's process)")
}

func openCluster(command *cobra.Command, options localcluster.Options) (*localcluster.Cluster, error) {
	completeKeyEpochDuration(command, &options.Parameters)
	if err := options.Validate(); err != nil {
		return nil, markUsageError(err)
	}
	// The suggested commands run in another terminal, with another working directory.
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	options.Directory = directory
	if localcluster.IsInitialized(options.Directory) {
		command.PrintErrf("Using the existing network in %s, with its ports and parameters.\n", options.Directory)
	} else if err := ceremony.CheckGenesisTime(options.Parameters, time.Now()); err != nil && !options.Parameters.GenesisTime.IsZero() {
		return nil, markUsageError(err)
	} else if err := ceremony.CheckTiming(options.Parameters); err != nil {
		return nil, markUsageError(err)
	} else {
		command.PrintErrf("Running key generation among %d processes.\n", options.OperatorCount)
	}
	return localcluster.Open(command.Context(), options)
}

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --dir DIR",
		Short: "Create local operators and run key generation among them",
		Args:  cobra.NoArgs,
	}
	options := addClusterFlags(command)
	hostsPath := command.Flags().String("hosts", "",
		"create directories for other machines: `FILE` has a line for each operator, with its host and those of its workers")
	command.MarkFlagsMutuallyExclusive("hosts", "workers")
	command.MarkFlagsMutuallyExclusive("hosts", "operators")
	command.RunE = func(*cobra.Command, []string) (err error) {
		if command.Flags().Changed("hosts") {
			if options.Hosts, err = localcluster.ReadHosts(*hostsPath); err != nil {
				return markUsageError(err)
			}
			options.OperatorCount = len(options.Hosts)
		}
		if localcluster.IsInitialized(options.Directory) {
			return fmt.Errorf("%s already holds a network; start it with \"petrel cluster up\", or use a new directory", options.Directory)
		}
		cluster, err := openCluster(command, *options)
		if err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), cluster.GetNetworkPath())
		if options.Hosts == nil {
			command.PrintErrf("Start the operators with: petrel cluster up --dir %s\n", quoteArgument(options.Directory))
		} else {
			command.PrintErrln(`Copy each directory to its host, and start it with one of:
  petrel operator run --dir DIR --trust-data   (the flag only at the first start; a copied data/ otherwise counts as lost)
  petrel worker run --dir DIR`)
		}
		return cluster.Close()
	}
	return command
}

func newClusterUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run all operators of a local cluster until interrupted, creating it if needed",
		Args:  cobra.NoArgs,
	}
	options := addClusterFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		cluster, err := openCluster(command, *options)
		if err != nil {
			return err
		}
		if err = cluster.CheckAPIPorts(); err != nil {
			err = fmt.Errorf("%w; stop the cluster that is already running there, or create one in a new directory with --base-port 0", err)
		} else if err = cluster.StartAll(command.Context()); err == nil {
			err = serveCluster(command, cluster)
		}
		return errors.Join(err, cluster.Close())
	}
	return command
}

// serveCluster says how to use a running cluster, and waits for an interrupt.
func serveCluster(command *cobra.Command, cluster *localcluster.Cluster) error {
	table := tabwriter.NewWriter(command.ErrOrStderr(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nOPERATOR\tAPI URL\tPID\tLOG")
	for _, operator := range cluster.Network.Operators {
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", operator.Index, operator.APIURL, cluster.GetProcess(operator.Index).GetPID(), cluster.GetLogPath(operator.Index))
	}
	for _, id := range cluster.ListWorkers() {
		fmt.Fprintf(table, "%d\t(worker %d)\t%d\t%s\n", id.Operator, id.Worker, cluster.FindProcess(id).GetPID(), cluster.GetProcessLogPath(id))
	}
	table.Flush()
	command.PrintErrf(`
All operators are ready, and a round closes every %[1]v. In another terminal, try:

  export PETREL_NETWORK=%[2]s PETREL_ISSUER_KEY=%[3]s
  %[4]s status
  %[4]s submit --random 10 --wait > receipts.jsonl
  %[4]s verify --from 1 --receipts receipts.jsonl
  %[4]s outputs --round 1 --follow

Each API URL also serves the explorer to a browser.
Rounds still publish after you kill up to %[5]d operators. Ctrl-C stops the cluster.
`, cluster.Network.RoundDuration, quoteArgument(cluster.GetNetworkPath()), quoteArgument(cluster.GetIssuerKeyPath()),
		getProgramName(), cluster.Network.OperatorCount()-cluster.Network.Quorum())
	return cluster.Supervise(command.Context(), func(id localcluster.ProcessID, err error) {
		if err != nil {
			command.PrintErrf("%s: %v\n", id.Describe(), err)
		}
		subject, role := fmt.Sprintf("Operator %d", id.Operator), "operator"
		if id.Worker > 0 {
			subject, role = fmt.Sprintf("Worker %d of operator %d", id.Worker, id.Operator), "worker"
		}
		command.PrintErrf("%s has exited. Restart it with: %s %s run --dir %s\n",
			subject, getProgramName(), role, quoteArgument(cluster.GetDirectory(id)))
	})
}
