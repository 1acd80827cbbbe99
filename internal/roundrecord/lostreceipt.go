package roundrecord

import (
	"errors"

	"petrel.example/petrel/protocol"
)

// NewLostReceiptEvidence shows a receipt and the proofs that neither round of its label
// published the submission. More operators than the fault model allows have then lost
// data or lied, but it does not show which.
func NewLostReceiptEvidence(receipt protocol.Receipt, expiry protocol.LookupProof) Evidence {
	return Evidence{Version: protocol.FormatVersion, Kind: protocol.EvidenceLostReceipt, Round: receipt.Round, Receipt: &receipt, Expiry: &expiry}
}

func verifyLostReceipt(verifier protocol.Verifier, receipt protocol.Receipt, expiry protocol.LookupProof) error {
	if len(expiry.Rounds) != 2 {
		return errors.New("the lookup proof does not show absence from two rounds")
	}
	// A valid proof of two rounds is one of expiry, and its check needs no network file.
	_, err := expiry.Verify(nil, verifier, receipt.SubmissionID)
	return errors.Join(receipt.Verify(verifier), err)
}
