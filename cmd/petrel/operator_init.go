package main

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/protocol"
)

func newOperatorInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --dir DIR --name NAME --api-url URL --peer-address HOST:PORT",
		Short: "Create an operator's keys, config.toml and public operator.json",
		Long: `Creates an operator's keys, config.toml and public operator.json.
No existing file is changed, so the command can be rerun.

With --network, the operator is a newcomer to that network, and needs no key generation.

If --identity-key is encrypted, both keys are encrypted with its passphrase.
` + passphraseHelp,
		Args: cobra.NoArgs,
	}
	path := addRequiredFlag(command, "dir", "operator directory `DIR` to create")
	name := addRequiredFlag(command, "name", "public `NAME` of this operator")
	apiURL := addRequiredFlag(command, "api-url", "`URL` at which clients reach this operator")
	peerAddress := addRequiredFlag(command, "peer-address", "`HOST:PORT` at which the other operators reach this one")
	config, flags := operatordir.NewDefaultConfig(), command.Flags()
	flags.StringVar(&config.APIListen, "api-listen", "", "`HOST:PORT` to bind for the public API (default from --api-url)")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "`HOST:PORT` to bind for peers (default from --peer-address)")
	flags.StringVar(&config.AdminListen, "admin-listen", "", "`HOST:PORT` to bind for metrics and pprof (default on loopback)")
	flags.StringVar(&config.PoolListen, "pool-listen", "", "`HOST:PORT` to bind for this operator's workers (default none)")
	flags.StringVar(&config.TLSCertificate, "tls-certificate", "", "PEM certificate chain `FILE` for HTTPS, absolute or relative to DIR")
	flags.StringVar(&config.TLSKey, "tls-key", "", "PEM private key `FILE` for HTTPS, absolute or relative to DIR")
	identityPath := flags.String("identity-key", "", "keep the identity key in `FILE`, for a successor network; share.key is always new")
	networkPath := flags.String("network", "", "join the running network whose network file is `FILE`")
	getPassphrase := addEncryptFlag(command)

	command.RunE = func(*cobra.Command, []string) error {
		options := operatordir.InitOptions{Name: *name, APIURL: *apiURL, PeerAddress: *peerAddress, Config: config}
		err := options.Validate()
		if err == nil && *identityPath != "" {
			var seed []byte
			if seed, options.Passphrase, err = keyfile.ReadKey(*identityPath, keyfile.Identity); err == nil {
				options.IdentityKey = ed25519.NewKeyFromSeed(seed)
			}
			printWarnings(command, keyfile.ListModeWarnings(keyfile.OwnerOnly, *identityPath))
		}
		if err == nil && *networkPath != "" {
			options.Network, err = protocol.LoadNetwork(*networkPath)
		}
		if err == nil && options.Passphrase == "" {
			options.Passphrase, err = getPassphrase()
		}
		if err != nil {
			return markUsageError(err)
		}
		operator, err := operatordir.Init(*path, options)
		if err != nil {
			return err
		}
		directory, err := operatordir.Open(*path)
		if err != nil {
			return err
		}
		printWarnings(command, slices.Concat(operatordir.ListAddressWarnings(operator), directory.ListListenerWarnings(*apiURL, *peerAddress), directory.ListWarnings()))
		nextStep := `Send this public file to whoever runs "petrel network propose":`
		if options.Network != nil {
			nextStep = fmt.Sprintf(`Start "petrel operator run", which waits until a roster of network %s includes it.
Send this public file to whoever runs "petrel network amend":`, options.Network.ID)
		}
		command.PrintErrf(`Operator %q listens on %s (API), %s (peers) and %s (metrics), as set in %s.

Back up these secret files now. They cannot be replaced:
  %s
  %s

%s
`, *name, directory.Config.APIListen, directory.Config.PeerListen, directory.Config.AdminListen,
			directory.GetPath(operatordir.ConfigName), directory.GetPath(operatordir.IdentityKeyName), directory.GetPath(operatordir.ShareKeyName), nextStep)
		_, err = fmt.Fprintln(command.OutOrStdout(), directory.GetPath(operatordir.OperatorName))
		return err
	}
	return command
}
