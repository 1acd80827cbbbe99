// Package client submits payloads to a Petrel network and reads its results. It
// trusts only the network file: every receipt, header, proof and output is
// verified before it is returned, and a request moves to another operator when
// one is slow, down or malicious.
//
// # Never paying twice
//
// Sending the same encrypted bytes again adds nothing to a round. Encrypting a
// payload again makes a second submission, and both can be published. So:
//
//  1. Save the result of [Client.Encrypt] before sending it.
//  2. After any error or crash, send those bytes again.
//  3. Encrypt anew, or refund, only after the payout loop of package
//     [petrel.example/petrel/client/payout] has reported the submission expired.
//
// [Client.SubmitOnce] does the first two with a state file. Nothing replaces the third.
// No error proves that a submission is unpublished, and after a fork [Client.Lookup]
// can report [wire.StatusExpired] for one that was paid.
//
// # Roles
//
// A user's device calls [Client.Encrypt] without a key. The wallet's back end
// signs the result with [Client.Authorize], without seeing the payload. Either
// one calls [Client.Submit]. A payout worker calls
// [petrel.example/petrel/client/payout.Run]. An auditor calls [Client.Export] and
// passes the directory to package verify, or verifies during the download with [Client.Transcripts].
//
// # Changes to the network
//
// [Client.FollowRounds] and [Client.FollowOutputs] adopt amendments and continue
// on a successor network. A long-running process that only submits calls
// [Client.FindOpenNetwork] once a round.
package client
