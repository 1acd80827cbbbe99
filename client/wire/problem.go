package wire

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// Code is the machine-readable reason of a Problem.
type Code string

// The reasons for refusing a submission.
const (
	CodeInvalidSubmission Code = "invalid_submission" // The bytes do not parse, or the proof is invalid.
	CodeUnauthorized      Code = "unauthorized"       // The issuer signature is missing, invalid or by an unknown key.
	CodeTooLarge          Code = "too_large"          // The request exceeds a size limit.
	CodeExpired           Code = "expired"            // The label's intake has closed.
	CodeTooEarly          Code = "too_early"          // The label's intake has not opened.
	CodeOverloaded        Code = "overloaded"         // A queue, the disk or the publication backlog is at its limit.
	CodeRoundFull         Code = "round_full"         // The label has max_round_size submissions.
	CodeNoQuorum          Code = "no_quorum"          // The operator reaches too few peers.
	CodeRecovering        Code = "recovering"         // The operator is catching up, or shutting down.
)

// The reasons for refusing other requests.
const (
	CodeInvalidRequest   Code = "invalid_request"    // A path or query parameter is malformed.
	CodeNotFound         Code = "not_found"          // The resource does not exist, or not yet.
	CodeMethodNotAllowed Code = "method_not_allowed" // The resource does not support the method.
	CodePruned           Code = "pruned"             // The transcript is past this operator's retention.
	CodeInternal         Code = "internal"           // The operator failed; its log has the cause.
)

var statusByCode = map[Code]int{
	CodeInvalidSubmission: http.StatusBadRequest,
	CodeUnauthorized:      http.StatusForbidden,
	CodeTooLarge:          http.StatusRequestEntityTooLarge,
	CodeExpired:           http.StatusGone,
	CodeTooEarly:          http.StatusTooEarly,
	CodeOverloaded:        http.StatusTooManyRequests,
	CodeRoundFull:         http.StatusTooManyRequests,
	CodeNoQuorum:          http.StatusServiceUnavailable,
	CodeRecovering:        http.StatusServiceUnavailable,
	CodeInvalidRequest:    http.StatusBadRequest,
	CodeNotFound:          http.StatusNotFound,
	CodeMethodNotAllowed:  http.StatusMethodNotAllowed,
	CodePruned:            http.StatusGone,
	CodeInternal:          http.StatusInternalServerError,
}

// IsRetryable reports whether the same request can succeed later.
func (c Code) IsRetryable() bool {
	switch statusByCode[c] {
	case http.StatusTooEarly, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return true
	}
	return false
}

// Reason refines a Code. Clients ignore a reason that they do not know.
type Reason string

// ReasonAwaitingSubmissions refines CodeOverloaded: operators sign no receipt for a
// round with fewer than min_round_size submissions. The submission is stored and may
// still be published, once. The client sends the same bytes again for its receipt.
const ReasonAwaitingSubmissions Reason = "awaiting_submissions"

// These refine CodeOverloaded with the limit that a new submission would exceed. It is not stored.
const (
	ReasonMixingRate Reason = "mixing_rate"
	ReasonMemory     Reason = "memory"
	ReasonDisk       Reason = "disk"
	ReasonLateRounds Reason = "late_rounds"
)

// ProblemContentType is the media type of a Problem.
const ProblemContentType = "application/problem+json"

// Problem is an RFC 9457 problem document. It is unsigned, so it never proves
// that a submission will not be published.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// SubmissionID is set whenever the refused bytes parse as a submission.
	SubmissionID string `json:"submission_id,omitempty"`
	// RetryAfterSeconds repeats the Retry-After header. It is at least 1 if Code is retryable.
	RetryAfterSeconds int `json:"retry_after_seconds,omitempty"`
	// Reason is set if Code has a more specific cause.
	Reason Reason `json:"reason,omitempty"`
	// SubmissionCount is the number of distinct submissions that the round has, and
	// MinRoundSize the number that it needs. ReasonAwaitingSubmissions sets both.
	SubmissionCount int `json:"submission_count,omitempty"`
	MinRoundSize    int `json:"min_round_size,omitempty"`
}

// MarshalJSON implements json.Marshaler. With ReasonAwaitingSubmissions, it also writes a SubmissionCount of 0.
func (p Problem) MarshalJSON() ([]byte, error) {
	type plainProblem Problem
	if p.Reason != ReasonAwaitingSubmissions || p.SubmissionCount != 0 {
		return json.Marshal(plainProblem(p))
	}
	return json.Marshal(struct {
		plainProblem
		SubmissionCount int `json:"submission_count"`
	}{plainProblem: plainProblem(p)})
}

// NewAwaitingSubmissionsProblem returns the problem with ReasonAwaitingSubmissions.
func NewAwaitingSubmissionsProblem(round uint64, submissionCount, minRoundSize int) *Problem {
	problem := NewProblem(CodeOverloaded, "round %d has %d of the %d submissions (min_round_size) that a receipt requires; "+
		"the submission is stored and may still be published, so send the same bytes again", round, submissionCount, minRoundSize)
	problem.Reason, problem.SubmissionCount, problem.MinRoundSize = ReasonAwaitingSubmissions, submissionCount, minRoundSize
	return problem
}

// NewProblem returns the problem for code with a formatted detail. A retryable
// code gets a retry hint of one second.
func NewProblem(code Code, format string, arguments ...any) *Problem {
	status := statusByCode[code]
	problem := &Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}
	if code.IsRetryable() {
		problem.RetryAfterSeconds = 1
	}
	return problem
}

// WithRetryAfter returns a copy whose retry hint is delay, rounded up to whole seconds.
func (p Problem) WithRetryAfter(delay time.Duration) *Problem {
	p.RetryAfterSeconds = int(max(0, delay-1)/time.Second) + 1
	return &p
}

// IsAwaitingSubmissions reports whether p is CodeOverloaded with ReasonAwaitingSubmissions.
func (p *Problem) IsAwaitingSubmissions() bool {
	return p.Code == CodeOverloaded && p.Reason == ReasonAwaitingSubmissions
}

// Error quotes the detail, which is untrusted text.
func (p *Problem) Error() string {
	if p.IsAwaitingSubmissions() {
		return fmt.Sprintf("%s: the round has %d of the %d submissions (min_round_size) that it needs before operators sign receipts", p.Reason, p.SubmissionCount, p.MinRoundSize)
	}
	return fmt.Sprintf("%s: %.300q", p.Code, p.Detail)
}

// IsValid reports whether Code is defined and Status is the status of Code.
func (p *Problem) IsValid() bool {
	status, isDefined := statusByCode[p.Code]
	return isDefined && status == p.Status
}
