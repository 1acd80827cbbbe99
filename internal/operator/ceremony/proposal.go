package ceremony

import (
	"cmp"
	"fmt"
	"time"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// NewProposal numbers operators in order and returns the validated proposal.
func NewProposal(parameters protocol.Parameters, operators []protocol.Operator) (*protocol.NetworkProposal, error) {
	proposal := &protocol.NetworkProposal{Parameters: parameters}
	for offset, operator := range operators {
		operator.Index, operator.Name = offset+1, textfile.NormalizeName(operator.Name)
		proposal.Operators = append(proposal.Operators, operator)
	}
	if err := proposal.Validate(); err != nil {
		return nil, err
	}
	if err := cmp.Or(CheckTiming(parameters), CheckRoster(proposal.Operators)); err != nil {
		return nil, err
	}
	return proposal, nil
}

// NewSuccessorProposal is NewProposal for a network that opens at the cutoff of
// predecessor's finalRound. An operator may keep its identity key. It needs a new
// share key, because it destroys the old one, and new addresses, because both
// networks run during the handover.
func NewSuccessorProposal(parameters protocol.Parameters, operators []protocol.Operator, predecessor *protocol.Network, finalRound uint64, now time.Time) (*protocol.NetworkProposal, error) {
	if err := checkFinalRound(predecessor, finalRound, now); err != nil {
		return nil, err
	}
	parameters.Predecessor, parameters.GenesisTime = predecessor.ID, predecessor.Cutoff(finalRound)
	proposal, err := NewProposal(parameters, operators)
	if err != nil {
		return nil, err
	}
	for _, operator := range proposal.Operators {
		for _, previous := range predecessor.Operators {
			if field := findConflict(previous, operator); field != "" {
				return nil, fmt.Errorf("%s has the same %s as %s of the predecessor; it needs a new operator directory with new addresses",
					describeOperator(operator), field, describeOperator(previous))
			}
		}
	}
	return proposal, nil
}

// checkFinalRound checks that an amendment approved at now can still end network at finalRound.
func checkFinalRound(network *protocol.Network, finalRound uint64, now time.Time) error {
	openRound := max(network.OpenRound(now), 1)
	if earliest := openRound + protocol.AmendmentDelay; finalRound < earliest {
		return fmt.Errorf("final round %d is too early: round %d is open, so the earliest is %d", finalRound, openRound, earliest)
	}
	return nil
}

// Operators publish every missed round before they accept a submission, so a
// genesis time beyond either of these limits is taken to be a mistake.
const (
	maxMissedRoundCount = 1000
	maxGenesisDistance  = 30 * 24 * time.Hour
)

// countMissedRounds returns the number of rounds that have closed at now.
func countMissedRounds(parameters protocol.Parameters, now time.Time) int64 {
	return max(0, int64(now.Sub(parameters.GenesisTime)/parameters.RoundDuration))
}

// CheckGenesisTime refuses valid parameters whose genesis time is long before now.
func CheckGenesisTime(parameters protocol.Parameters, now time.Time) error {
	if missedCount := countMissedRounds(parameters, now); missedCount > maxMissedRoundCount || now.Sub(parameters.GenesisTime) > maxGenesisDistance {
		return fmt.Errorf("genesis_time %s is too far in the past: the operators would have to publish %d empty rounds before they accept a submission; "+
			"expected the planned start, or no --genesis-time for now (%s)", parameters.GenesisTime.Format(time.RFC3339), missedCount, now.UTC().Format(time.RFC3339))
	}
	return nil
}

// ListProposalWarnings describes what is unlikely to be intended in a valid proposal.
func ListProposalWarnings(proposal *protocol.NetworkProposal, now time.Time) (warnings []string) {
	addWarning := func(isUnlikely bool, format string, arguments ...any) {
		if isUnlikely {
			warnings = append(warnings, fmt.Sprintf(format, arguments...))
		}
	}
	genesisText, age := proposal.GenesisTime.Format(time.RFC3339), now.Sub(proposal.GenesisTime)
	missedCount := countMissedRounds(proposal.Parameters, now)
	addWarning(age > time.Hour || missedCount > maxMissedRoundCount, "genesis_time %s is in the past: the operators will first publish %d empty rounds", genesisText, missedCount)
	addWarning(age < -maxGenesisDistance, "genesis_time %s is %.0f days in the future, and no submission is accepted before it", genesisText, -age.Hours()/24)
	isMajority := !protocol.IsSupermajority(proposal)
	addWarning(proposal.Quorum() == proposal.OperatorCount(),
		"threshold %d needs every operator, so rounds stop while any one is down", proposal.Quorum())
	addWarning(isMajority && proposal.OperatorCount()%2 == 0,
		"%d operators tolerate no more faults than %d", proposal.OperatorCount(), proposal.OperatorCount()-1)
	addWarning(isMajority && proposal.RoundDuration < 2*proposal.ReleaseDelay,
		"round_duration %v is less than twice release_delay %v, so publication can lag by a whole round when operators are down",
		proposal.RoundDuration, proposal.ReleaseDelay)
	timingErr := CheckTiming(proposal.Parameters)
	addWarning(timingErr != nil, "key generation will refuse this proposal: %v", timingErr)
	addWarning(isMajority && timingErr == nil && replica.GetRoundBound(proposal.Parameters) > publicationDeadline,
		"with release_delay %v and max_message_delay %v, malicious operators may delay a round beyond %g s", proposal.ReleaseDelay, proposal.MaxMessageDelay, publicationDeadline.Seconds())
	addWarning(proposal.MinRoundSize == 1, "min_round_size 1 lets a lone submission be published, which links it to its sender")
	for _, operator := range proposal.Operators {
		for _, warning := range operatordir.ListAddressWarnings(operator) {
			addWarning(true, "%s: %s", describeOperator(operator), warning)
		}
	}
	return warnings
}
