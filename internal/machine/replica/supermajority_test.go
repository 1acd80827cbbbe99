package replica

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine/cascade"
)

func TestDocumentedSupermajorityBoundFollowsFromConstants(t *testing.T) {
	assumed := BoundAssumptions
	assumed.OperatorCount, assumed.Quorum = 13, 9
	expected := fmt.Sprintf("from %.0f s to %.0f s", cascade.GetMixBound(BoundAssumptions, 4).GetTotal().Seconds(),
		cascade.GetMixBound(assumed, 4).GetTotal().Seconds())
	if !strings.Contains(string(cryptotest.Must(os.ReadFile("../../../docs/threshold.md"))), expected) {
		t.Errorf("docs/threshold.md lacks %q", expected)
	}
}
