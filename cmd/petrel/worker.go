package main

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/worker"
)

func newWorkerJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join --dir DIR --token TOKEN --peer-address HOST:PORT",
		Short: "Create a worker's key and worker.toml, and join a pool",
		Long: `Creates a worker's key and worker.toml, and joins the pool of the running operator
that issued the token. The command can be rerun.`,
		Args: cobra.NoArgs,
	}
	path := addRequiredFlag(command, "dir", "worker directory `DIR` to create")
	tokenText := addRequiredFlag(command, "token", "the `TOKEN` from \"petrel operator add-worker\"")
	peerAddress := addRequiredFlag(command, "peer-address", "`HOST:PORT` at which the other operators reach this worker")
	config, flags := operatordir.NewDefaultWorkerConfig(), command.Flags()
	flags.StringVar(&config.PeerListen, "peer-listen", "", "`HOST:PORT` to bind for them (default from --peer-address)")
	flags.StringVar(&config.LANListen, "lan-listen", "", "`HOST:PORT` to bind for the pool's other workers (default a free port)")
	flags.StringVar(&config.APIListen, "api-listen", "", "`HOST:PORT` to bind for the public API (default none)")
	flags.StringVar(&config.CoordinatorAPI, "coordinator-api", "", "`URL` of the coordinator's API, which --api-listen needs")
	flags.StringVar(&config.AdminListen, "admin-listen", "", "`HOST:PORT` to bind for process metrics and pprof (default none)")

	command.RunE = func(*cobra.Command, []string) error {
		token, err := membership.ParseToken(*tokenText)
		if err != nil {
			return newUsageError("--token: %w", err)
		}
		config.Coordinator, config.CoordinatorKey = token.Target.Address, token.Target.Key
		config.NetworkID, config.PeerAddress = token.Target.NetworkID, *peerAddress
		if err := config.Complete(); err != nil {
			return markUsageError(err)
		}
		directory, err := operatordir.CreateWorker(*path, config)
		if err != nil {
			return markUsageError(err)
		}
		name, err := worker.Join(command.Context(), directory, token.Secret)
		if _, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError {
			return &exitError{fmt.Errorf("%w; the operator must be running, with pool_listen set", err), exitUnreachable}
		} else if err != nil {
			return err
		}
		command.PrintErrf("Joined as worker %q. Start it with: %s worker run --dir %s\n",
			name, getProgramName(), quoteArgument(*path))
		return nil
	}
	return command
}

func newWorkerRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run --dir DIR",
		Short: "Run one worker until it is interrupted",
		Long: `Runs one worker until it is interrupted. It waits for a coordinator that is down,
and exits with the cause if the coordinator refuses it.`,
		Args: cobra.NoArgs,
	}
	path := addRequiredFlag(command, "dir", "the worker's `DIR`")
	command.RunE = func(*cobra.Command, []string) error {
		directory, err := operatordir.OpenWorker(*path)
		if err != nil {
			return markUsageError(err)
		}
		return worker.Run(command.Context(), directory, configureServer(command, directory.Config.NewLogger))
	}
	return command
}
