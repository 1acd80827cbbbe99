package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	witnessPrefix = "recovery/witness/"
	// maxStatementsPerRound bounds what one signer can make this operator store.
	// The oldest statement is dropped first.
	maxStatementsPerRound = 32
	// flushInterval keeps these writes out of the steps that lead to publication.
	// Nothing relies on a signature that is lost with them: a machine that acts on
	// a signature stores it itself.
	flushInterval = time.Second
)

// Witness is a machine.Keys that remembers the valid signatures of peers: their
// exclusive statements, and their latest ack for each label. It shows them to a
// signer that restarts, and reports a signer whose statements conflict.
type Witness struct {
	machine.Keys
	env *machine.Env

	rounds        map[uint64][]signerRecord // By round, then by roster index.
	finishedRound uint64
	unflushed     []*signerRecord
	nextFlushAt   time.Duration
}

// signerRecord is what one operator was seen to sign for one round.
type signerRecord struct {
	Round      uint64
	Signer     int
	Statements []roundrecord.SignedStatement
	Ack        roundrecord.SignedStatement // Zero if there is none.
	isReported bool
}

// NewWitness returns a wrapper of keys, to be used as env.Keys. It starts a
// roundrecord.Evidence job at most once for each signer and round.
func NewWitness(env *machine.Env, keys machine.Keys) *Witness {
	return &Witness{Keys: keys, env: env, rounds: make(map[uint64][]signerRecord)}
}

// Verify implements protocol.Verifier. A remembered signature is not checked again.
func (w *Witness) Verify(statement protocol.Statement, signature protocol.Signature) error {
	isExclusive := statement.Type.IsExclusive()
	if !isExclusive && statement.Type != protocol.TypeAck || !w.isPeer(signature.Operator) || !w.isRetained(statement.Round) {
		return w.Keys.Verify(statement, signature)
	}
	signed := roundrecord.SignedStatement{Statement: statement, Signature: signature}
	record := w.openRecord(statement.Round, signature.Operator)
	if record.Ack == signed || slices.Contains(record.Statements, signed) {
		return nil
	}
	if err := w.Keys.Verify(statement, signature); err != nil {
		return err
	}
	if isExclusive {
		w.addStatement(record, signed)
	} else {
		record.Ack = signed
	}
	if !slices.Contains(w.unflushed, record) {
		w.unflushed = append(w.unflushed, record)
	}
	return nil
}

func (w *Witness) addStatement(record *signerRecord, signed roundrecord.SignedStatement) {
	for _, earlier := range record.Statements {
		if !record.isReported && earlier.Statement.ConflictsWith(signed.Statement) {
			record.isReported = true
			w.env.Start(roundrecord.NewDoubleSignatureEvidence(earlier, signed))
		}
	}
	if len(record.Statements) == maxStatementsPerRound {
		record.Statements = slices.Delete(record.Statements, 0, 1)
	}
	record.Statements = append(record.Statements, signed)
}

// Restore loads a stored record, and ignores the keys of other machines.
func (w *Witness) Restore(key string, value []byte) error {
	if !strings.HasPrefix(key, witnessPrefix) {
		return nil
	}
	var record signerRecord
	if err := machine.Decode(value, &record); err != nil {
		return err
	}
	if !w.isPeer(record.Signer) {
		return fmt.Errorf("signer %d is not a peer", record.Signer)
	}
	*w.openRecord(record.Round, record.Signer) = record
	return nil
}

// Tick stores the records that have changed, once every flushInterval.
func (w *Witness) Tick() {
	if w.env.Uptime < w.nextFlushAt {
		return
	}
	w.nextFlushAt = w.env.Uptime + flushInterval
	for _, record := range w.unflushed {
		if w.isRetained(record.Round) {
			w.env.Put(machine.FormatRoundKey(witnessPrefix, record.Round)+strconv.Itoa(record.Signer), record)
		}
	}
	w.unflushed = nil
}

// Finish reports that all rounds up to round are published. It drops the peers' and
// this operator's signing records of the rounds that are no longer retained.
func (w *Witness) Finish(round uint64) {
	w.finishedRound = round
	for _, stored := range slices.Sorted(maps.Keys(w.rounds)) {
		if stored <= w.getForgottenRound() {
			delete(w.rounds, stored)
			w.env.DeletePrefix(machine.FormatRoundKey(witnessPrefix, stored))
		}
	}
	w.env.ForgetSigned(w.getForgottenRound())
}

// getSignatures returns what signer was seen to sign in the latest rounds, in round order.
func (w *Witness) getSignatures(signer int) []roundrecord.SignedStatement {
	var signatures []roundrecord.SignedStatement
	for _, round := range slices.Sorted(maps.Keys(w.rounds)) {
		record := &w.rounds[round][signer]
		signatures = append(signatures, record.Statements...)
		if record.Ack.Signature.Operator == signer {
			signatures = append(signatures, record.Ack)
		}
	}
	return signatures[max(0, len(signatures)-maxReplySignatures):]
}

func (w *Witness) isPeer(operator int) bool {
	return operator >= 1 && operator <= w.OperatorCount() && operator != w.env.Self
}

// getForgottenRound returns the last round that has no signing records any more.
func (w *Witness) getForgottenRound() uint64 {
	return w.finishedRound - min(w.finishedRound, agreement.RetainedRoundCount)
}

func (w *Witness) isRetained(round uint64) bool {
	return round > w.getForgottenRound() && round <= max(w.finishedRound, w.env.GetDecidedRound())+agreement.TrackedRoundCount
}

func (w *Witness) openRecord(round uint64, signer int) *signerRecord {
	records := w.rounds[round]
	if records == nil {
		records = make([]signerRecord, w.OperatorCount()+1)
		w.rounds[round] = records
	}
	records[signer].Round, records[signer].Signer = round, signer
	return &records[signer]
}
