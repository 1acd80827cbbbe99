package operator

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/keyring"
	"petrel.example/petrel/protocol"
)

// This file connects the keyring, and reports on key rotations.

func (o *Operator) openKeyring(self int, deliver func(machine.Result)) (*keyring.Service, error) {
	directory := o.options.Directory
	directories, err := directory.ListShareDirectories(o.network.ID)
	if err != nil {
		return nil, err
	}
	return keyring.New(keyring.Config{
		Network: o.network, Self: self, Secret: directory.IdentityKey.Seed(), Directories: directories,
		EncodeFirstShare: o.shareKey.encodeKeyShare, Deliver: deliver, Logger: o.logger,
		IsRetired: o.membership.IsRetired,
	})
}

func (n *node) startKeyring() (err error) {
	if n.keyring, err = n.operator.openKeyring(n.operator.keys.Operator(), n.loop.AddResult); err == nil {
		n.closers.add(n.keyring.Close)
	}
	return err
}

// attachKeyProof adds to this operator's own evidence what shows a verifier the key of its round.
func (n *node) attachKeyProof(evidence *roundrecord.Evidence) error {
	if !evidence.NeedsKeyHeader(n.loop.GetStatus().Configuration) {
		return nil
	}
	// No batch is stored and no round is mixed further than protocol.KeyDelay beyond the published round.
	round, err := n.archive.GetRound(min(evidence.Round, n.archive.GetLatestRound()))
	if err != nil {
		return err
	}
	evidence.KeyHeader = &round.SignedHeader
	if keyID, _ := round.FindKeyID(evidence.Round); evidence.Kind != protocol.EvidenceInvalidBatch {
		evidence.Key = n.loop.GetStatus().JointKeys[keyID]
	}
	return nil
}

func (n *node) saveBatchEvidence(evidence roundrecord.Evidence, body []byte) {
	if err := n.attachKeyProof(&evidence); err != nil {
		n.operator.logger.Error("cannot store evidence", "round", evidence.Round, "error", err)
		return
	}
	n.archive.SaveBatchEvidence(evidence, body)
}

// describeKey returns nil for a network without key epochs.
func (n *node) describeKey(status *replica.Status) *wire.KeyStatus {
	o, configuration := n.operator, status.Configuration
	if !configuration.LatestSettings().HasKeyEpochs || hasNetworkEnded(status) || o.membership.IsRetired {
		return nil
	}
	keys := configuration.Keys()
	current, latest := keys.Find(max(o.getOpenRound(), status.PublishedRound)), keys.GetLatest()
	key := &wire.KeyStatus{
		ID: current.ID, FirstLabel: current.FirstLabel, LacksShare: status.LacksShare,
		AgeSeconds:     max(0, o.options.GetTime().Sub(o.network.Cutoff(current.FirstLabel-1)).Seconds()),
		NextFirstLabel: rotation.GetDueRound(configuration) + protocol.KeyDelay,
	}
	if latest.ID != current.ID {
		key.NextID, key.NextFirstLabel = latest.ID, latest.FirstLabel
	}
	key.Failure, key.RosterFailure = describeFailure(status.RotationFailure), describeFailure(n.exchange.GetFailure())
	return key
}

func describeFailure(failure *rotation.Failure) *wire.RotationFailure {
	if failure == nil {
		return nil
	}
	return &wire.RotationFailure{
		ExpiryRound: failure.ExpiryRound,
		Reason:      string(failure.Reason),
		Blockers:    slices.AppendSeq([]int{}, failure.Blockers.All()),
	}
}

func (n *node) collectKey(status wire.Status, samples chan<- prometheus.Metric) {
	o, key, w := n.operator, status.Key, sampleWriter{samples, nil}
	epochSeconds := float64(o.network.GetEpochRoundCount()) * o.network.RoundDuration.Seconds()
	if key == nil {
		key, epochSeconds = &wire.KeyStatus{}, 0
	}
	w.writeGauge("petrel_key_age_seconds", key.AgeSeconds,
		"Time since the open round's encryption key came into force.")
	w.writeGauge("petrel_key_epoch_seconds", epochSeconds, "The scheduled lifetime of an encryption key.")
	w.writeFlag("petrel_key_share_missing", key.LacksShare,
		"1 while this operator has no share of a key that is in use.")
	w.writeFlag("petrel_key_share_files_failed", n.keyring.HasFailed(),
		"1 while a share file cannot be copied or erased.")
	w.writeFlag("petrel_key_rotation_failed", key.Failure != nil,
		"1 if the last attempt to replace the latest key has failed.")
	w.writeFlag("petrel_roster_change_failed", key.RosterFailure != nil,
		"1 if the last attempt of the proposed roster to generate its key has failed.")
	for _, operator := range o.network.Operators {
		isBlocker := key.Failure != nil && slices.Contains(key.Failure.Blockers, operator.Index)
		sampleWriter{samples, prometheus.Labels{"blocker": operator.Name}}.
			writeFlag("petrel_key_rotation_blocked", isBlocker,
				"1 for each operator that has caused the last attempt to fail.")
	}
}

// logRotation logs each adopted key, each failed attempt, and the loss of a share.
func (o *Operator) logRotation(previous, status *replica.Status) {
	if latest := status.Configuration.Keys().GetLatest(); latest.ID != previous.Configuration.Keys().GetLatest().ID {
		o.logger.Info("key adopted", "key_id", latest.ID, "first_label", latest.FirstLabel)
	}
	if failure := status.RotationFailure; failure != nil && failure != previous.RotationFailure {
		var blockers []string
		for operator := range failure.Blockers.All() {
			blockers = append(blockers, o.getOperatorName(operator))
		}
		o.logger.Warn("a key rotation has failed, so the current key stays",
			"expiry_round", failure.ExpiryRound, "reason", failure.Reason, "blockers", blockers, "error", failure.Err)
	}
	if status.LacksShare && !previous.LacksShare {
		o.logger.Warn("this operator has no share of a key that is in use, and requests a rotation")
	}
}
