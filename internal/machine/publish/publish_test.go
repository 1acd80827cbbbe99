package publish

import (
	"errors"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

var (
	testInputs     = Inputs{Root: protocol.Hash{1}, Count: 10, Decision: roundrecord.Decision{Round: 1}}
	testOutputRoot = protocol.Hash{2}
	errDiskFull    = errors.New("disk is full")
)

// fixture is the publisher of operator 1 of 9, and its disk.
type fixture struct {
	*Publisher
	t    *testing.T
	disk machinetest.Store
}

func newFixture(t *testing.T) *fixture {
	return &fixture{New(machinetest.NewEnv(1, 9)), t, machinetest.Store{}}
}

func (f *fixture) restartPublisher() {
	f.disk.Apply(f.env.TakeEffects().Writes)
	f.Publisher = New(machinetest.NewEnv(1, 9))
	if err := errors.Join(f.disk.Replay(f.env.RestoreSigned), f.disk.Replay(f.Restore)); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.env.Uptime += duration
	f.Tick()
}

func (f *fixture) decryptFirstRound() {
	f.Decide(1, testInputs)
	f.SetOutput(1, testOutputRoot)
}

// requireEffects takes all effects, and returns the expectedCount messages or jobs of type T.
func requireEffects[T any](f *fixture, expectedCount int) (matches []T) {
	f.t.Helper()
	effects := f.env.TakeEffects()
	f.disk.Apply(effects.Writes)
	for _, envelope := range effects.Messages {
		effects.Jobs = append(effects.Jobs, envelope.Message)
	}
	for _, effect := range effects.Jobs {
		if match, isMatch := effect.(T); isMatch {
			matches = append(matches, match)
		}
	}
	if len(matches) != expectedCount {
		f.t.Fatalf("%d effects of type %T, expected %d", len(matches), *new(T), expectedCount)
	}
	return matches
}

func (f *fixture) requireRounds(publishedRound, certifiedRound uint64) {
	f.t.Helper()
	if f.GetPublishedRound() != publishedRound || f.GetCertifiedRound() != certifiedRound {
		f.t.Fatalf("published round %d and certified round %d, expected %d and %d", f.GetPublishedRound(), f.GetCertifiedRound(), publishedRound, certifiedRound)
	}
}

func certifyHeader(header protocol.Header) protocol.SignedHeader {
	return roundrecord.NewSignedHeader(header, machinetest.SignAll(machinetest.NewOperatorSet(5, 6, 7, 8, 9), header.Statement()))
}

func endorseHeader(operator int, header protocol.Header) Endorsement {
	return Endorsement{header, machinetest.Sign(operator, header.Statement())}
}

func (f *fixture) buildChain(length uint64) (chain []protocol.SignedHeader) {
	var previous protocol.Hash
	for index := range length {
		chain = append(chain, certifyHeader(roundrecord.NewHeader(f.env.Configuration, index+1, previous, testInputs.Count, testInputs.Root, testOutputRoot)))
		previous = chain[index].HeaderHash
	}
	return chain
}

func TestSignsOnlyAfterTranscriptIsWritten(t *testing.T) {
	f := newFixture(t)
	f.decryptFirstRound()
	requireEffects[Endorsement](f, 0)
	f.HandleResult(TranscriptWritten{1, errDiskFull})
	requireEffects[Endorsement](f, 0)
	f.advanceTime(retryInterval)
	requireEffects[WriteTranscript](f, 1)
	f.HandleResult(TranscriptWritten{Round: 1})
	expected := endorseHeader(1, f.buildChain(1)[0].Header)
	if sent := requireEffects[Endorsement](f, 1)[0]; sent != expected {
		t.Errorf("sent %v, expected %v", sent, expected)
	}

	// After a restart it resends that signature, and signs no other header.
	f.restartPublisher()
	f.Decide(1, testInputs)
	f.SetOutput(1, protocol.Hash{3})
	f.HandleResult(TranscriptWritten{Round: 1})
	f.Tick()
	if sent := requireEffects[Endorsement](f, 1)[0]; sent != expected {
		t.Errorf("sent %v after the restart, expected %v", sent, expected)
	}
}

func TestCertifiesWithFiveDistinctEndorsements(t *testing.T) {
	f := newFixture(t)
	f.decryptFirstRound()
	f.HandleResult(TranscriptWritten{Round: 1})
	header := f.buildChain(1)[0].Header
	other := header
	other.InputCount++
	for _, operator := range []int{2, 3, 4, 4} {
		f.HandleMessage(operator, endorseHeader(operator, header))
	}
	f.HandleMessage(5, endorseHeader(4, header))
	f.HandleMessage(6, endorseHeader(6, other))
	f.HandleMessage(7, Endorsement{header, endorseHeader(7, other).Signature})
	f.requireRounds(0, 0)

	f.HandleMessage(8, endorseHeader(8, header))
	if err := requireEffects[PublishRounds](f, 1)[0].Headers[0].Verify(f.env.Keys); err != nil {
		t.Error(err)
	}
	f.HandleResult(RoundsPublished{1, errDiskFull})
	f.requireRounds(0, 1)
	f.advanceTime(retryInterval)
	requireEffects[PublishRounds](f, 1)
	f.HandleResult(RoundsPublished{Round: 1})
	f.restartPublisher()
	f.requireRounds(1, 1)
}

func TestWaitsForOwnTranscriptDuringGracePeriod(t *testing.T) {
	f := newFixture(t)
	f.Decide(1, testInputs)
	f.HandleMessage(2, Headers{Headers: f.buildChain(1)})
	f.advanceTime(baseGracePeriod)
	requireEffects[PublishRounds](f, 0)
	f.advanceTime(time.Duration(testInputs.Count) * gracePeriodPerRow)
	requireEffects[PublishRounds](f, 1)
}

func TestCatchesUpInOrder(t *testing.T) {
	f := newFixture(t)
	chain := f.buildChain(maxHeadersPerMessage + 1)
	unsigned := roundrecord.NewSignedHeader(chain[0].Header, chain[0].Signatures[1:])
	for _, refused := range [][]protocol.SignedHeader{chain, chain[1:], {unsigned}} {
		f.HandleMessage(2, Headers{Headers: refused})
		f.requireRounds(0, 0)
	}
	f.HandleMessage(2, Headers{Headers: chain[:2]})
	if request := requireEffects[Status](f, 1)[0]; request.Round != 2 {
		t.Errorf("asked for the headers after round %d, expected 2", request.Round)
	}
	f.HandleMessage(3, Headers{Headers: chain[1:4]})
	f.HandleResult(RoundsPublished{Round: 2})
	f.restartPublisher()
	f.requireRounds(2, 4)

	// A peer that is behind causes one read of the archive at a time.
	f.HandleMessage(4, Status{})
	f.HandleMessage(4, Status{})
	if job := requireEffects[ReadHeaders](f, 1)[0]; job != (ReadHeaders{4, 1, 2}) {
		t.Errorf("started %+v, expected rounds 1 to 2 for operator 4", job)
	}
	f.HandleResult(HeadersRead{4, chain[:2]})
	requireEffects[Headers](f, 1)
}

func TestIsCaughtUpNeedsQuorumThatIsNotAhead(t *testing.T) {
	f := newFixture(t)
	chain := f.buildChain(2)
	for operator := 2; operator <= 5; operator++ {
		f.HandleMessage(operator, Status{Round: 2, HeaderHash: chain[1].HeaderHash})
		f.HandleMessage(operator+4, Status{Round: protocol.MaxRound, NeedsReply: true})
	}
	for _, reply := range requireEffects[Status](f, 4) {
		if reply.NeedsReply {
			t.Error("a reply asks for another reply")
		}
	}
	if f.HandleMessage(2, Headers{Headers: chain}); f.IsCaughtUp() {
		t.Error("caught up before the rounds are served")
	}
	if f.HandleResult(RoundsPublished{Round: 2}); !f.IsCaughtUp() {
		t.Error("not caught up, although only four peers claim to be ahead")
	}
}

func TestForkStopsPublication(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(f *fixture)
		alter   func(header *protocol.Header)
	}{
		"second header":     {func(f *fixture) { f.HandleMessage(2, Headers{Headers: f.buildChain(1)}) }, func(h *protocol.Header) { h.InputCount++ }},
		"other predecessor": {func(*fixture) {}, func(h *protocol.Header) { h.Previous[0]++ }},
		"other input root":  {(*fixture).decryptFirstRound, func(h *protocol.Header) { h.InputRoot[0]++ }},
		"other output root": {(*fixture).decryptFirstRound, func(h *protocol.Header) { h.OutputRoot[0]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.prepare(f)
			f.env.TakeEffects()
			header := f.buildChain(1)[0].Header
			test.alter(&header)
			f.HandleMessage(3, Headers{Headers: []protocol.SignedHeader{certifyHeader(header)}})
			if f.advanceTime(maxGracePeriod); !f.IsForked() {
				t.Error("the fork is not reported")
			}
			requireEffects[PublishRounds](f, 0)
		})
	}
}
