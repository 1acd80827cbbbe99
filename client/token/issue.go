package token

import (
	"context"
	"crypto/subtle"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/voprf"
)

// This file has the operations of the private keys. Package sqlstore adds the debits and the spent tokens.

// verifyBlockSize spreads a batch of the outbox over eight cores, and still fills the vector kernels.
const verifyBlockSize = 128

// CheckPurchases returns an error unless EvaluatePurchase accepts each of purchases, and they are distinct.
func (k *PrivateKeys) CheckPurchases(purchases []Purchase) error {
	if len(purchases) == 0 || len(purchases) > MaxTokenCount {
		return fmt.Errorf("the request has %d purchases, expected 1 to %d", len(purchases), MaxTokenCount)
	}
	for index, purchase := range purchases {
		if !slices.Contains(k.denominations, purchase.Amount) {
			return fmt.Errorf("purchase %d: amount %d, expected one of %v", index, purchase.Amount, k.denominations)
		} else if len(purchase.Backup) != BackupSize {
			return fmt.Errorf("purchase %d: the backup has %d bytes, expected %d", index, len(purchase.Backup), BackupSize)
		} else if err := voprf.CheckElement(purchase.Blinded); err != nil {
			return fmt.Errorf("purchase %d: blinded: %w", index, err)
		} else if slices.ContainsFunc(purchases[:index], func(p Purchase) bool { return p.Blinded == purchase.Blinded }) {
			return fmt.Errorf("purchase %d repeats an earlier one", index)
		}
	}
	return nil
}

// EvaluatePurchase creates a token. Call it only after the debit is durable, and only with that debit's epoch and
// amount.
func (k *PrivateKeys) EvaluatePurchase(epochNumber uint32, purchase Purchase) (evaluation Evaluation, err error) {
	epoch, _ := k.FindEpoch(epochNumber)
	key := epoch.privateKeys[purchase.Amount]
	if key == nil {
		return evaluation, fmt.Errorf("the token keys lack denomination %d of epoch %d", purchase.Amount, epochNumber)
	}
	evaluation.Backup = purchase.Backup
	evaluation.Evaluated, evaluation.Proof, err = key.EvaluateBlinded(purchase.Blinded)
	return evaluation, err
}

// VerifyTokens reports for each of tokens whether it is valid in the given epoch, on all cores.
// It does not know which tokens are spent.
func (k *PrivateKeys) VerifyTokens(
	ctx context.Context,
	epochNumber uint32,
	tokens []Token,
) (isValid []bool, err error) {
	epoch, isFound := k.FindEpoch(epochNumber)
	if !isFound {
		return nil, fmt.Errorf("the token keys lack epoch %d", epochNumber)
	}
	indexesByAmount := map[uint32][]int{}
	for index := range tokens {
		if amount := tokens[index].Amount; epoch.privateKeys[amount] != nil {
			indexesByAmount[amount] = append(indexesByAmount[amount], index)
		}
	}
	var blocks [][]int
	for _, indexes := range indexesByAmount {
		blocks = slices.AppendSeq(blocks, slices.Chunk(indexes, verifyBlockSize))
	}
	isValid = make([]bool, len(tokens))
	return isValid, batch.ForEachTask(ctx, len(blocks), func(space *batch.Workspace, blockIndex int) error {
		indexes := blocks[blockIndex]
		inputs := make([][]byte, len(indexes))
		for position, index := range indexes {
			inputs[position] = tokens[index].encodeInput()
		}
		for position, expected := range epoch.privateKeys[tokens[indexes[0]].Amount].ComputeOutputs(space, inputs) {
			index := indexes[position]
			isValid[index] = subtle.ConstantTimeCompare(expected[:], tokens[index].Authenticator[:]) == 1
		}
		return nil
	})
}
