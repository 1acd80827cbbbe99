package verify

import (
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func (c *transcriptCheck) checkHeader() error {
	location := c.locateStage(StagePublication)
	if err := verifyHeader(c.network, c.header); err != nil {
		return location.newFailure(ClassHeader, "%w", err)
	}
	if c.header.Round != c.manifest.Round {
		return location.newFailure(ClassHeader, "the header is for round %d", c.header.Round)
	}
	return nil
}

func (c *transcriptCheck) checkPreviousHeader() error {
	location, previous := c.locateStage(StagePublication), c.records.PreviousHeader
	if c.header.Round == 1 {
		if previous != nil || !c.header.Previous.IsZero() {
			return location.newFailure(ClassPreviousHeader, "round 1 has a previous header")
		}
		return nil
	}
	if previous == nil {
		return location.newFailure(ClassPreviousHeader, "the previous header is missing")
	}
	if err := verifyHeader(c.network, *previous); err != nil {
		return location.newFailure(ClassPreviousHeader, "%w", err)
	}
	if previous.Round != c.header.Round-1 || previous.HeaderHash != c.header.Previous {
		return location.newFailure(ClassPreviousHeader, "the header does not follow header %s of round %d", previous.HeaderHash, previous.Round)
	}
	return nil
}

func (c *transcriptCheck) checkDecision() error {
	location, decision := c.locateStage(StageAgreement), c.records.Decision
	if decision.Round != c.header.Round {
		return location.newFailure(ClassDecision, "the decision is for round %d", decision.Round)
	}
	if err := decision.Verify(c.network); err != nil {
		return location.newFailure(ClassDecision, "%w", err)
	}
	return nil
}

// checkConfiguration checks the earlier amendments against the previous header,
// adopts this round's, and checks the result against this round's header.
func (c *transcriptCheck) checkConfiguration() error {
	location, round := c.locateStage(StageAgreement), c.header.Round
	for i, adopted := range c.records.Amendments {
		if adopted.Round >= round {
			return location.newFailure(ClassConfiguration, "amendment at index %d: round %d is not an earlier round", i, adopted.Round)
		}
		if err := adopted.Amendment.Verify(c.network.ForRound(adopted.Round)); err != nil {
			return location.newFailure(ClassConfiguration, "amendment at index %d: %w", i, err)
		}
	}
	configuration, err := protocol.RestoreConfiguration(c.network, c.records.Amendments)
	if err != nil {
		return location.newFailure(ClassConfiguration, "%w", err)
	}
	if previous := c.records.PreviousHeader; previous != nil {
		configuration = configuration.WithKeys(configuration.Keys().FollowHeader(previous.Header))
	}
	c.configuration = roundrecord.AdoptDecision(configuration, c.records.Decision)
	for _, header := range []*protocol.SignedHeader{c.records.PreviousHeader, &c.header} {
		if header != nil && header.Configuration != c.configuration.Hash(header.Round) {
			return location.newFailure(ClassConfiguration, "%w in round %d", protocol.ErrConfigurationMismatch, header.Round)
		}
	}
	if err := c.configuration.CheckMarkers(round); err != nil {
		return location.newFailure(ClassUnknownMarker, "%w", err)
	}
	return nil
}

// checkKeys checks that the header's keys follow from the previous header and the decision, and derives the committee.
func (c *transcriptCheck) checkKeys() error {
	location, round := c.locateStage(StageAgreement), c.header.Round
	if c.header.IsKeyLost {
		c.configuration = c.configuration.WithKeys(c.configuration.Keys().MarkLost(round))
	}
	for _, header := range []*protocol.SignedHeader{c.records.PreviousHeader, &c.header} {
		if header != nil && header.HeaderKeys != c.configuration.GetHeaderKeys(header.Round) {
			return location.newFailure(ClassKey, "the header of round %d has the keys %+v, expected %+v",
				header.Round, header.HeaderKeys, c.configuration.GetHeaderKeys(header.Round))
		}
	}
	keyID := c.network.ID
	if roundrecord.NeedsJointKey(c.header.Header) {
		keyID = c.header.KeyID
	} else if c.records.Key.Commitments != nil {
		return location.newFailure(ClassKey, "the records have a key that the round does not need")
	}
	key, err := roundrecord.DeriveKey(c.network, keyID, c.records.Key)
	if err != nil {
		return location.newFailure(ClassKey, "%w", err)
	}
	c.committee = key.Committee
	return nil
}
