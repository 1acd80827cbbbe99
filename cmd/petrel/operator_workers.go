package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/pool/membership"
)

func newOperatorAddWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-worker --dir DIR NAME",
		Short: "Print a one-time token with which a worker joins this operator's pool",
		Long: `Prints a one-time token with which a worker joins this operator's pool within a day.
Keep it secret: a worker gets the operator's key share. NAME is public.
A second token for the same NAME revokes the first.`,
		Args: cobra.ExactArgs(1),
	}
	path := addRequiredFlag(command, "dir", "the operator's `DIR`")
	address := command.Flags().String("address", "", "`HOST:PORT` at which the worker reaches pool_listen (default pool_listen)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory, err := operatordir.Open(*path)
		if err != nil {
			return markUsageError(err)
		}
		network, err := directory.LoadNetwork()
		if err != nil {
			return markUsageError(err)
		}
		if directory.Config.PoolListen == "" {
			return newUsageError("%s has no pool_listen; set it to this machine's LAN address, such as '10.0.0.1:7400', "+
				"and restart the operator", directory.GetPath(operatordir.ConfigName))
		}
		token := membership.Token{Target: membership.Target{
			Address: cmp.Or(*address, directory.Config.PoolListen), Key: directory.GetPublicKey(), NetworkID: network.ID,
		}}
		if err := operatordir.CheckDialAddress("address", token.Target.Address); err != nil {
			return newUsageError("%w; pass the one that workers dial as --address", err)
		}
		if token.Secret, err = getMemberList(directory).Invite(arguments[0], time.Now()); err != nil {
			return markUsageError(err)
		}
		command.PrintErrf("On the worker's machine, within %g hours, run:\n"+
			"  petrel worker join --dir DIR --peer-address HOST:PORT --token TOKEN\nToken:\n", membership.TokenLifetime.Hours())
		_, err = fmt.Fprintln(command.OutOrStdout(), token.Encode())
		return err
	}
	return command
}

func newOperatorRemoveWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-worker --dir DIR NAME",
		Short: "Remove a worker from this operator's pool, or revoke its token",
		Long: `Removes a worker from this operator's pool, or revokes its token. An active worker
finishes the running round, hands its part of the archive to the remaining machines,
and then exits.`,
		Args: cobra.ExactArgs(1),
	}
	path := addRequiredFlag(command, "dir", "the operator's `DIR`")
	isLost := command.Flags().Bool("lost", false, "skip the handover, and restore the worker's data from other operators")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory, err := operatordir.Open(*path)
		if err != nil {
			return markUsageError(err)
		}
		members, name, isLeaving := getMemberList(directory), arguments[0], false
		if *isLost {
			err = members.Remove(name)
		} else {
			isLeaving, err = members.MarkLeaving(name)
		}
		if err != nil {
			return markUsageError(err)
		} else if isLeaving {
			command.PrintErrf("Worker %q is leaving. Keep it running until `petrel status` no longer lists it.\n"+
				"If it cannot run, repeat this command with --lost.\n", name)
		} else {
			command.PrintErrf("Removed worker %q. If it is active, it exits after the running round.\n", name)
		}
		return nil
	}
	return command
}

func getMemberList(directory *operatordir.Directory) membership.MemberList {
	return membership.MemberList(directory.GetPath(operatordir.WorkersName))
}
