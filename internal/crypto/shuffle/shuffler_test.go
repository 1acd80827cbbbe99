package shuffle_test

import (
	"fmt"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/shuffle"
)

func TestCascadeVerifiesAndKeepsThePayloads(t *testing.T) {
	for _, rowCount := range []int{1, 2, 3, 7, 23, 24, 25, 31, 33, 255, 256, 257, 1031} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) {
			payloads := cryptotest.DrawPayloads(rowCount)
			c := runCascade(t, encryptList(payloads), 1+rowCount%3)
			stages := c.proveStages()
			if err := verifyStages(newVerifier(c.lists), stages); err != nil {
				t.Fatal(err)
			}
			for k := 1; k < len(stages); k++ {
				if projection, err := shuffle.Project(t.Context(), newChain(c.lists), cryptotest.OpenColumns(c.lists[k])); err != nil || projection != stages[k].Input {
					t.Errorf("Project of list %d returned %x, %v, expected %x", k, projection, err, stages[k].Input)
				}
			}
			decrypted := keys.DecryptList(cryptotest.ConvertToRows(c.lists[len(stages)]))
			if !slices.Equal(cryptotest.SortPayloads(decrypted), cryptotest.SortPayloads(payloads)) {
				t.Error("the last list decrypts to other payloads")
			}
		})
	}
}
