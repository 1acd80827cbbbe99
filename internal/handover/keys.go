package handover

import (
	"context"
	"errors"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/protocol"
)

// minKeyRefreshInterval bounds the rate of the requests for amendments while a label's key is unknown.
const minKeyRefreshInterval = time.Second

// RefreshKeys asks the operators for their latest header and its keys. After a failure, the known ones stay.
func (t *Tracker) RefreshKeys() { t.RefreshIfOlder(minKeyRefreshInterval) }

// GetEncryptor returns the encryptor of the key of label. It first asks the operators, if no
// verified header determines that key. If none answers, it uses the latest key that it knows.
func (t *Tracker) GetEncryptor(label uint64) (*protocol.Encryptor, error) {
	encryptor, err := t.View.GetEncryptor(label)
	// The network file does not show a marker that was adopted later.
	isMarkerMissing := t.Clock.isKeyEpochReported.Load() && !t.View.Configuration().LatestSettings().HasKeyEpochs
	if t.View.IsKeyDetermined(label) && !isMarkerMissing && !errors.Is(err, protocol.ErrUnknownKey) {
		return encryptor, err
	}
	t.RefreshKeys()
	return t.View.GetEncryptor(label)
}

// VerifyProofs is protocol.Configuration.VerifySubmissionProofs for submissions of any age. It fetches
// the header of each label whose key has been replaced. Without that, the verdict wraps protocol.ErrUnknownKey.
func (t *Tracker) VerifyProofs(ctx context.Context, submissions []*protocol.Submission) []error {
	verdicts := t.View.Configuration().VerifySubmissionProofs(submissions)
	if errors.Join(verdicts...) == nil {
		return verdicts
	}
	t.RefreshKeys()
	configuration := t.View.Configuration()
	indexesByLabel := map[uint64][]int{}
	for index, submission := range submissions {
		if verdicts[index] != nil {
			indexesByLabel[submission.Label()] = append(indexesByLabel[submission.Label()], index)
		}
	}
	for label, indexes := range indexesByLabel {
		selected := make([]*protocol.Submission, len(indexes))
		for i, index := range indexes {
			selected[i] = submissions[index]
		}
		for i, verdict := range t.extendKeys(ctx, configuration, label).VerifySubmissionProofs(selected) {
			verdicts[indexes[i]] = verdict
		}
	}
	return verdicts
}

// extendKeys returns configuration with the key of label, if it has that or an operator serves the round.
func (t *Tracker) extendKeys(
	ctx context.Context, configuration *protocol.Configuration, label uint64,
) *protocol.Configuration {
	if label >= configuration.Keys()[0].FirstLabel || label == 0 {
		return configuration
	}
	round, err := QueryHolders(ctx, t, label, func(ctx context.Context, endpoint *apiclient.Endpoint) (*wire.Round, error) {
		return endpoint.GetRound(ctx, label)
	})
	if err != nil {
		return configuration
	}
	return configuration.WithKeys(protocol.NewKeySchedule(t.network.ID).FollowHeader(round.Header))
}
