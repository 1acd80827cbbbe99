package token

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

const defaultPollInterval = 10 * time.Second

var (
	// ErrAttemptExpired is passed to Device.OnRetry before a token is encrypted again.
	ErrAttemptExpired = errors.New("expired; submitting again")
	// ErrUnpaidOutput means that the operators have published a token, although the back end says that they have not.
	// The wallet may have abandoned that round. Or it lies, because a token that appears twice shows whose it is.
	ErrUnpaidOutput = errors.New(
		"the token is published but not paid, and a second submission would link it to the account",
	)
)

// spendToken returns the round that has published the token.
func (d *Device) spendToken(ctx context.Context, purchased PurchasedToken) (round uint64, err error) {
	key := purchased.Blinded.String()
	unlockToken, err := d.lockToken(ctx, key)
	if err != nil {
		return 0, err
	}
	defer unlockToken()
	attempt, err := d.Storage.LoadAttempt(ctx, key)
	if err != nil {
		return 0, err
	}
	for isDelivered := false; ; {
		outcome, err := d.CallBackend(ctx, Request{Operation: OperationOutcome, Blinded: purchased.Blinded})
		if err != nil {
			return 0, err
		} else if outcome.Status == wire.StatusPublished {
			attempt.IsPublished = true
			return outcome.Round, d.Storage.SaveAttempt(ctx, key, attempt)
		}
		// A pending submission can also be that of a lost device.
		if outcome.Status != wire.StatusPending {
			if isReplaceable, err := d.isReplaceable(ctx, attempt, outcome.Status); err != nil {
				return 0, err
			} else if isReplaceable {
				if attempt.Submission != nil {
					d.reportRetry(ctx, ErrAttemptExpired)
				}
				if attempt, err = d.startAttempt(ctx, key, purchased.Token); err != nil {
					return 0, err
				}
			}
			isDelivered = false
		}
		if attempt.Submission != nil && !isDelivered {
			if isDelivered, err = d.deliverAttempt(ctx, purchased.Blinded, attempt); err != nil {
				return 0, err
			}
		}
		if retry.Sleep(ctx, cmp.Or(d.PollInterval, defaultPollInterval)) != nil {
			return 0, ctx.Err()
		}
	}
}

// lockToken waits for any other call with the same key. Each would make its own ciphertext, and a back end that signs
// both recognizes the repeated output.
func (d *Device) lockToken(ctx context.Context, key string) (unlockToken func(), err error) {
	for unlocked := make(chan struct{}); ; {
		holder, isHeld := d.tokenLocks.LoadOrStore(key, unlocked)
		if !isHeld {
			return func() {
				d.tokenLocks.Delete(key)
				close(unlocked)
			}, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// isReplaceable reports whether attempt can no longer be published. The back end has seen it and could have submitted
// it, whatever its status says. So only the operators' proof counts, unless the device's network file no longer leads
// to them.
func (d *Device) isReplaceable(ctx context.Context, attempt Attempt, status wire.SubmissionStatus) (bool, error) {
	if attempt.IsPublished && !d.AllowSecondPublication {
		return false, fmt.Errorf("%w: the back end has reported its publication before", ErrUnpaidOutput)
	} else if attempt.Submission == nil || d.AllowSecondPublication && status == wire.StatusExpired {
		return true, nil
	}
	network, submission, err := d.parseAttempt(ctx, attempt)
	if errors.Is(err, client.ErrNoSuccessor) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	results, err := network.LookupInNetwork(ctx, []protocol.SubmissionID{submission.ID(attempt.NetworkID)}, false)
	if err != nil {
		d.reportRetry(ctx, err)
		return network.IsPruned(err), nil
	} else if results[0].Status == wire.StatusPublished && !d.AllowSecondPublication {
		return false, fmt.Errorf("%w: round %d", ErrUnpaidOutput, results[0].Round)
	}
	return results[0].Status != wire.StatusPending, nil
}

func (d *Device) parseAttempt(ctx context.Context, attempt Attempt) (*client.Client, *protocol.Submission, error) {
	submission, err := protocol.ParseSubmission(attempt.Submission)
	if err != nil {
		return nil, nil, err
	}
	network, err := d.Client.FindNetwork(ctx, attempt.NetworkID)
	return network, submission, err
}

// startAttempt saves the submission before anybody sees it.
func (d *Device) startAttempt(ctx context.Context, key string, t Token) (Attempt, error) {
	network, err := d.Client.FindOpenNetwork(ctx)
	if err != nil {
		return Attempt{}, err
	}
	submissions, err := network.Encrypt(network.GetOpenRound(), []protocol.Payload{t.EncodePayload()}, nil)
	if err != nil {
		return Attempt{}, err
	}
	attempt := Attempt{NetworkID: network.Network().ID, Submission: submissions[0][:]}
	return attempt, d.Storage.SaveAttempt(ctx, key, attempt)
}

// deliverAttempt obtains a signature and a receipt. isDone says that another try has no use.
// It only reports a refusal, because the outcome decides what follows.
func (d *Device) deliverAttempt(ctx context.Context, blinded protocol.Hash, attempt Attempt) (isDone bool, err error) {
	response, err := d.CallBackend(ctx, Request{Operation: OperationAuthorize, Blinded: blinded, Attempt: attempt})
	if err != nil {
		return false, err
	} else if response.Submission == nil {
		d.reportRetry(ctx, fmt.Errorf("the back end refuses its signature: %q", response.Refusal))
		return false, nil
	}
	network, signed, err := d.parseAttempt(ctx, Attempt{NetworkID: attempt.NetworkID, Submission: response.Submission})
	if err != nil {
		return false, err
	} else if unsigned, err := protocol.ParseSubmission(attempt.Submission); err != nil {
		return false, err
	} else if signed.ID(attempt.NetworkID) != unsigned.ID(attempt.NetworkID) {
		return false, errors.New("the back end returned another submission")
	}
	receipt, err := network.Submit(ctx, signed)
	if err != nil {
		d.reportRetry(ctx, fmt.Errorf("no receipt: %w", err))
		return client.GetProblemCode(err) == wire.CodeExpired, nil
	} else if d.OnReceipt != nil {
		d.OnReceipt(receipt)
	}
	return true, nil
}

func (d *Device) reportRetry(ctx context.Context, err error) {
	if d.OnRetry != nil && ctx.Err() == nil {
		d.OnRetry(err)
	}
}
