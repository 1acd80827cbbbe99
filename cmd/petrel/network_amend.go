package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

func newNetworkAmendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "amend --network FILE",
		Short: "Print a draft amendment for the operators to approve",
		Long: `Prints a draft amendment. It takes effect three rounds after a quorum of the
operators has run "petrel operator approve" on the same draft.

A roster change needs an amendment of its own, and takes effect about 20 rounds
after that. Only for it does the command ask the operators for the present
roster, unless --amendments supplies that.`,
		Example: `  petrel network amend --network network.json --revoke-issuer PUBLIC_KEY > amendment.json
  petrel network amend --network network.json --peer-address 3=mix.example.org:7200 > amendment.json
  petrel network amend --network network.json --replace-operator 3=operator.json > amendment.json
  petrel network amend --network network.json --successor next/network.json > amendment.json`,
		Args: cobra.NoArgs,
	}
	loadNetwork := addNetworkFlag(command)
	var changes protocol.Amendment
	flags := command.Flags()
	flags.Var((*publicKeyList)(&changes.AddIssuers), "add-issuer", "add an issuer (repeatable)")
	flags.Var((*publicKeyList)(&changes.RevokeIssuers), "revoke-issuer", "revoke an issuer (repeatable)")
	apiURLs := flags.StringArray("api-url", nil, "move an operator's API to `INDEX=URL` (repeatable)")
	peerAddresses := flags.StringArray("peer-address", nil, "move an operator's peer port to `INDEX=HOST:PORT` (repeatable)")
	flags.IntVar(&changes.MinRoundSize, "min-round-size", 0, "new min_round_size")
	flags.IntVar(&changes.MaxRoundSize, "max-round-size", 0, "new max_round_size")
	finalRound := addRoundFlag(command, "final-round", "end the network after `ROUND`, without a successor")
	successorPath := flags.String("successor", "", "end the network when the one in network `FILE` opens")
	expiryRound := addRoundFlag(command, "expiry-round", "last `ROUND` that may adopt the amendment (default in seven days)")
	shouldRotateKeys := flags.Bool("rotate-keys", false, "replace the encryption key at once and then every seven days; takes no other change")
	rosterChange := addRosterChangeFlags(command)
	amendmentsPath := flags.String("amendments", "", "take the present roster and settings from `FILE`, a saved /v1/amendments")

	command.RunE = func(*cobra.Command, []string) error {
		network, err := loadNetwork()
		if err != nil {
			return err
		}
		known, err := loadKnownConfiguration(command, network, *amendmentsPath, rosterChange.isSet())
		if err != nil {
			return err
		}
		settings := known.LatestSettings()
		if network = known.Network().ForRound(protocol.MaxRound); rosterChange.isSet() {
			if changes.Roster, err = rosterChange.createRoster(command, settings.FindRoster(protocol.MaxRound)); err != nil {
				return markUsageError(err)
			}
		}
		changes.FinalRound, changes.ExpiryRound = *finalRound, *expiryRound
		for name, value := range map[string]int{"min-round-size": changes.MinRoundSize, "max-round-size": changes.MaxRoundSize} {
			if flags.Changed(name) && value == 0 { // In an amendment, 0 means unchanged.
				return newUsageError("--%s 0: expected at least 1", name)
			}
		}
		var successor *protocol.Network
		if changes.Addresses, err = parseAddressChanges(*apiURLs, *peerAddresses); err == nil && *successorPath != "" {
			successor, err = protocol.LoadNetwork(*successorPath)
		}
		if err != nil {
			return markUsageError(err)
		}
		if *shouldRotateKeys {
			if flags.NFlag() > 2 || flags.NFlag() == 2 && !flags.Changed("network") {
				return newUsageError("--rotate-keys needs an amendment of its own")
			} else if protocol.NewConfiguration(network).LatestSettings().HasKeyEpochs {
				return newUsageError("--rotate-keys: the network has rotated its keys since its genesis")
			}
			changes = protocol.KeyEpochMarker.Amendment()
		}
		amendment, err := ceremony.DraftAmendment(network, changes, successor, time.Now())
		if err != nil {
			return markUsageError(err)
		}
		for _, issuer := range amendment.RevokeIssuers {
			if !slices.Contains(network.Issuers, issuer) {
				command.PrintErrf("Warning: issuer %s is not in the network file. Unless an amendment added it, revoking it has no effect.\n", issuer)
			}
		}
		err = cmp.Or(ceremony.CheckAmendedSettings(settings, amendment), known.CheckAmendment(amendment.ExpiryRound, amendment))
		if err != nil && rosterChange.isSet() {
			return markUsageError(err)
		} else if err != nil {
			command.PrintErrf("Warning: unless an earlier amendment has changed the network file's settings, the operators will refuse this one: %v.\n", err)
		}
		draft := ceremony.NewDraft(network, amendment)
		deadline := ""
		if amendment.Marker() == 0 { // A marker never expires.
			closingTime := network.Cutoff(amendment.ExpiryRound).Format(time.RFC3339)
			deadline = fmt.Sprintf(" before round %d closes at %s", amendment.ExpiryRound, closingTime)
		}
		command.PrintErrf("Amendment %s needs \"petrel operator approve\" by %d operators of network %s%s:\n%s",
			draft.Digest(), network.Quorum(), network.ID, deadline, describeChanges(amendment, settings.ListRosters()...))
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(draft)
	}
	return command
}

// loadKnownConfiguration returns the configuration of network that this machine has stored, or that amendmentsPath
// holds. Without that file, needsCurrent makes it ask the operators.
func loadKnownConfiguration(
	command *cobra.Command, network *protocol.Network, amendmentsPath string, needsCurrent bool,
) (*protocol.Configuration, error) {
	source := newOfflineClient(network)
	if needsCurrent && amendmentsPath == "" {
		source = client.New(network, newClientOptions())
		if err := checkAmendmentsAreCurrent(command.Context(), source, ""); err != nil {
			return nil, fmt.Errorf("the present roster is unknown; pass --amendments with a copy of /v1/amendments: %w", err)
		}
	}
	defer source.Close()
	if _, err := adoptSavedAmendments(source, amendmentsPath); err != nil {
		return nil, err
	}
	return source.Configuration(), nil
}

// parseAddressChanges merges entries of the form INDEX=ADDRESS into one change for
// each operator, in roster order.
func parseAddressChanges(apiURLs, peerAddresses []string) ([]protocol.AddressChange, error) {
	changes := map[int]protocol.AddressChange{}
	for position, entry := range slices.Concat(apiURLs, peerAddresses) {
		indexText, address, _ := strings.Cut(entry, "=")
		index, err := strconv.Atoi(indexText)
		if err != nil {
			return nil, fmt.Errorf("address change %q: expected INDEX=ADDRESS", entry)
		}
		change := changes[index]
		if change.Operator = index; position < len(apiURLs) {
			if change.APIURL, err = address, protocol.ValidateAPIURL(address); err == nil {
				err = operatordir.CheckAPIPort(address)
			}
		} else {
			change.PeerAddress, err = address, protocol.ValidatePeerAddress(address)
		}
		if err != nil {
			return nil, err
		}
		changes[index] = change
	}
	return slices.SortedFunc(maps.Values(changes), func(a, b protocol.AddressChange) int { return a.Operator - b.Operator }), nil
}
