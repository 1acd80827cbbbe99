package ceremony

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestEveryQuorumDecrypts(t *testing.T) {
	t.Parallel()
	for operatorCount, expectedSubsetCount := range map[int]int{9: 126, 4: 4} {
		s := newSimulation(t, operatorCount)
		s.deliverAll()
		network := s.expectOneNetwork()
		network.Operators[0].PeerAddress = "edited.example:1" // Shares do not depend on addresses.
		committee, err := roundrecord.DeriveCommittee(network)
		if err != nil {
			t.Fatal(err)
		}
		payloads := []elgamal.Payload{elgamal.Payload(bytes.Repeat([]byte("withdraw"), 32))}
		list := elgamal.NewColumns(bytes.NewReader(committee.GetPublicKey().Encrypt(network.ID, 1, payloads)[0].Ciphertext[:]), 1, elgamal.ColumnCount)
		slice := decrypt.Slice{NetworkID: network.ID, Round: 1, RowCount: 1, End: 1}
		var shares []decrypt.Share
		for _, p := range s.participants {
			keyShare, err := RecoverKeyShare(network, p.self, p.shareKey)
			if err != nil {
				t.Fatal(err)
			}
			var share bytes.Buffer
			if err := keyShare.WriteShare(t.Context(), slice, list, nil, &share); err != nil {
				t.Fatal(err)
			}
			shares = append(shares, decrypt.Share{Operator: p.self, Data: bytes.NewReader(share.Bytes())})
		}
		subsetCount := 0
		for subset := range uint(1) << operatorCount {
			if bits.OnesCount(subset) != network.Quorum() {
				continue
			}
			chosen := slices.DeleteFunc(slices.Clone(shares), func(share decrypt.Share) bool { return subset>>(share.Operator-1)&1 == 0 })
			var plaintexts bytes.Buffer
			if err := committee.CombineSlice(t.Context(), slice, list, chosen, &plaintexts); err != nil || elgamal.ExtractPayload(plaintexts.Bytes()) != payloads[0] {
				t.Fatalf("subset %b does not decrypt: %v", subset, err)
			}
			subsetCount++
		}
		if subsetCount != expectedSubsetCount {
			t.Errorf("%d quorums of %d operators, expected %d", subsetCount, operatorCount, expectedSubsetCount)
		}
	}
}

func TestFaultyOperatorIsNamed(t *testing.T) {
	t.Parallel()
	const cheat, victim = 2, 4
	// redeal makes m commit to and reveal a changed copy of the cheat's dealing.
	redeal := func(p *participant, m *message, change func(*dkg.Dealing)) {
		if p.attempt == nil {
			return
		}
		ceremony, dealing := p.attempt.ceremony, *p.attempt.dealings[cheat-1]
		change(&dealing)
		m.Commitments[cheat-1] = signCommitment(p.identityKey, ceremony.ID, ceremony.HashDealing(cheat, dealing))
		if m.Dealing != nil {
			m.Dealing = &dealing
		}
	}
	damageShare := func(recipient int) func(*dkg.Dealing) {
		return func(d *dkg.Dealing) {
			d.EncryptedShares = slices.Clone(d.EncryptedShares)
			d.EncryptedShares[recipient-1] = d.EncryptedShares[0]
		}
	}
	for name, test := range map[string]struct {
		tamper       func(p *participant, recipient int, m *message)
		expected     error
		expectedText string
	}{
		"two-faced dealer": {func(p *participant, recipient int, m *message) {
			if recipient == victim {
				redeal(p, m, damageShare(cheat)) // Both dealings are valid for every honest operator.
			}
		}, ErrEquivocation, ""},
		"disputed share": {func(p *participant, _ int, m *message) { redeal(p, m, damageShare(victim)) },
			dkg.ErrInvalidShare, "disputed by operator 4 (mix4)"},
		"copied proof": {func(p *participant, _ int, m *message) {
			redeal(p, m, func(d *dkg.Dealing) { d.Proofs = slices.Repeat(d.Proofs[:1], len(d.Proofs)) })
		}, dkg.ErrInvalidProof, ""},
		"dealing changed after the commitment": {func(_ *participant, _ int, m *message) {
			if m.Dealing != nil {
				damageShare(cheat)(m.Dealing)
			}
		}, ErrDealingMismatch, ""},
		"unsigned commitment": {func(_ *participant, _ int, m *message) { m.Commitments[cheat-1] = &commitment{} }, ErrForgedCommitment, ""},
		"false accusation":    {func(_ *participant, _ int, m *message) { m.Commitments[victim-1] = m.Commitments[cheat-1] }, ErrForgedCommitment, ""},
		"invalid signature":   {func(_ *participant, _ int, m *message) { m.Signature = &protocol.SignatureBytes{} }, protocol.ErrInvalidSignature, ""},
		"short list":          {func(_ *participant, _ int, m *message) { m.Nonces = m.Nonces[1:] }, ErrMalformedMessage, ""},
		"huge list":           {func(_ *participant, _ int, m *message) { m.SeenOutcomes = make([]bool, 100_000) }, ErrMalformedMessage, "exceeded max number of elements"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 5)
			s.tamper = func(sender, recipient int, m *message) {
				if sender == cheat {
					m.AbortReason, m.NetworkFile = "", nil
					test.tamper(s.participants[cheat-1], recipient, m)
				}
			}
			s.deliverAll()
			isDetected := false
			for _, p := range slices.Delete(s.participants, cheat-1, cheat) {
				fault, isFault := errors.AsType[*FaultError](p.failure)
				if p.network != nil || !isFault || !strings.Contains(fault.Error(), "operator 2 (mix2): ") || !strings.Contains(fault.Error(), test.expectedText) {
					t.Fatalf("operator %d has failure %v, expected one that names operator %d", p.self, p.failure, cheat)
				}
				isDetected = isDetected || fault.Operator.Index == cheat && errors.Is(fault, test.expected)
			}
			if !isDetected {
				t.Errorf("no operator failed with %v", test.expected)
			}
		})
	}
}

func TestNoDealingIsRevealedBeforeAllCommitments(t *testing.T) {
	s := newSimulation(t, 3)
	s.tamper = func(sender, _ int, m *message) {
		if sender == 3 {
			m.Commitments[2] = nil
		} else if m.Dealing != nil {
			t.Fatalf("operator %d revealed its dealing", sender)
		}
	}
	s.deliverAll()
	if waiting := s.participants[0].describeWaiting(nil); waiting != "\n  waiting for operator 3 (mix3): it has not reached this step" {
		t.Errorf("progress %q", waiting)
	}
}

func TestRestartInEachStepDealsFreshSecrets(t *testing.T) {
	t.Parallel()
	for interrupted := stepConnect; interrupted <= stepSign; interrupted++ {
		s := newSimulation(t, 5)
		findOperator := func() int {
			return 1 + slices.IndexFunc(s.participants, func(p *participant) bool { return p.getStep() == interrupted })
		}
		s.deliverState(1, 2)
		s.deliverUntil(func() bool { return findOperator() > 0 })
		var abandoned []protocol.Point
		for _, p := range s.participants {
			if p.attempt != nil {
				abandoned = append(abandoned, p.attempt.dealings[p.self-1].Commitments[0][0])
			}
		}
		s.restartOperator(findOperator())
		s.deliverAll()
		for offset, dealing := range s.expectOneNetwork().Dealings {
			if slices.Contains(abandoned, dealing.Commitments[0][0]) {
				t.Errorf("operator %d reused a secret after a restart in step %d", offset+1, interrupted)
			}
		}
	}
}

func TestRandomRestartsAndReplaysEndWithOneNetwork(t *testing.T) {
	t.Parallel()
	type delivery struct {
		sender    int
		recipient *participant
		frame     []byte
	}
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := newSimulation(t, 3), rand.New(rand.NewPCG(seed, 0))
			var history []delivery
			for range 100 {
				sender := random.IntN(3)
				next := delivery{sender + 1, s.participants[(sender+1+random.IntN(2))%3], s.participants[sender].encodeState(testTime)}
				if choice := random.IntN(25); choice == 0 {
					s.restartOperator(sender + 1)
				} else if choice < 6 && len(history) > 0 {
					next = history[random.IntN(len(history))]
				}
				next.recipient.handleFrame(next.sender, next.frame, testTime)
				history = append(history, next)
			}
			s.deliverAll()
			s.expectOneNetwork()
		})
	}
}

// withholdSignature runs until only operator 1 has all signatures.
func (s *simulation) withholdSignature() *protocol.Network {
	s.tamper = func(sender, _ int, m *message) {
		if sender == 1 {
			m.Signature, m.NetworkFile = nil, nil
		}
	}
	s.deliverAll()
	s.tamper = nil
	if s.participants[0].network == nil || s.participants[1].network != nil {
		s.Fatal("expected only operator 1 to finish")
	}
	return s.participants[0].network
}

func TestLateCertificateCompletesUnfinishedOperators(t *testing.T) {
	s := newSimulation(t, 3)
	s.withholdSignature()
	s.restartOperator(2)
	s.deliverState(2, 3)
	s.deliverAll()
	s.expectOneNetwork()
}

func TestSupersededCertificateIsRefused(t *testing.T) {
	s := newSimulation(t, 3)
	first := s.withholdSignature()
	firstCertificate := s.participants[0].encodeState(testTime)
	s.participants[0].network = nil
	s.restartOperator(1)
	second := s.withholdSignature()

	// Operator 1 holds two complete files, and offers the older one to operator 2.
	s.participants[1].handleFrame(1, firstCertificate, testTime)
	if waiting := s.participants[1].describeWaiting(nil); !strings.Contains(waiting, first.ID.String()+" is not the last one signed") {
		t.Errorf("progress %q does not explain the refusal", waiting)
	}
	s.deliverAll()
	if s.expectOneNetwork().ID != second.ID {
		t.Error("operators finished with the superseded network")
	}
}

func TestMessagesOfAnEarlierRunAreNotAccepted(t *testing.T) {
	s := newSimulation(t, 3)
	s.withholdSignature()
	signed := s.participants[1].encodeState(testTime)
	s.participants[2].failure = errors.New("earlier failure")
	aborted := s.participants[2].encodeState(testTime)
	s.participants[0].network = nil
	for operator := 1; operator <= 3; operator++ {
		s.restartOperator(operator)
	}
	p := s.participants[0]
	p.handleFrame(3, aborted, testTime)
	s.deliverState(3, 1)
	p.handleFrame(2, signed, testTime)
	if p.failure != nil || p.getStep() != stepCommit || !slices.Contains(p.findMissingOperators(), 2) {
		t.Errorf("in %s with failure %v, expected to wait for a commitment of operator 2", p.describeStep(), p.failure)
	}
}

func TestRepeatedRestartsAbort(t *testing.T) {
	s := newSimulation(t, 3)
	for range maxRestartCount + 2 {
		s.restartOperator(2)
		s.deliverState(2, 1)
	}
	if err := s.participants[0].failure; !errors.Is(err, ErrTooManyRestarts) {
		t.Errorf("failure %v, expected %v", err, ErrTooManyRestarts)
	}
}

func TestClockOffsetIsNamedUntilCorrected(t *testing.T) {
	s := newSimulation(t, 3)
	s.participants[0].handleFrame(2, s.participants[1].encodeState(testTime.Add(-3*time.Minute)), testTime)
	if waiting := s.participants[0].describeWaiting(nil); !strings.Contains(waiting, "operator 2 (mix2): its clock differs from the local one by -3m0s") {
		t.Errorf("progress %q does not name the offset", waiting)
	}
	s.deliverAll()
	s.expectOneNetwork()
}

func TestSignatureIsNotSentUnlessSaved(t *testing.T) {
	s, errDiskFull := newSimulation(t, 3), errors.New("disk full")
	s.participants[0].saveSignedID = func(protocol.Hash) error { return errDiskFull }
	s.tamper = func(sender, _ int, m *message) {
		if sender == 1 && m.Signature != nil {
			t.Fatal("operator 1 sent a signature")
		}
	}
	s.deliverAll()
	if !errors.Is(s.participants[0].failure, errDiskFull) || !errors.Is(s.participants[1].failure, ErrPeerAborted) {
		t.Errorf("failures %v and %v", s.participants[0].failure, s.participants[1].failure)
	}
}

func FuzzHandleFrame(f *testing.F) {
	s := newSimulation(f, 3)
	s.deliverUntil(func() bool {
		f.Add(s.participants[1].encodeState(testTime))
		return s.participants[1].hasOutcome()
	})
	f.Fuzz(func(t *testing.T, frame []byte) {
		forged, err := decodeMessage(frame, 3)
		if err != nil {
			return
		}
		// Operator 2 sends the input with current nonces and a matching commitment,
		// so that it reaches the checks of the dealing.
		s := newSimulation(t, 3)
		s.tamper = func(sender, _ int, m *message) {
			if p := s.participants[1]; sender == 2 && p.attempt != nil {
				if ceremony := p.attempt.ceremony; forged.Dealing != nil {
					m.Commitments[1] = signCommitment(p.identityKey, ceremony.ID, ceremony.HashDealing(2, *forged.Dealing))
				}
				if m.Dealing != nil {
					m.Dealing, m.Signature, m.NetworkFile, m.AbortReason = forged.Dealing, forged.Signature, forged.NetworkFile, forged.AbortReason
				}
			}
		}
		s.deliverUntil(s.participants[0].hasOutcome)
		if s.participants[0].network != nil {
			t.Error("finished without a contribution of operator 2")
		}
	})
}
