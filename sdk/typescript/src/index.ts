// The client, for browsers and Node.js. "petrel-sdk/node" adds FileStore and ThreadedIssuer, and "petrel-sdk/protocol" has all formats and checks.
export type { RequestOptions } from "./client/abort.js";
export { parseIssuerKey } from "./client/authorize.js";
export { Client, type ClientOptions, type EncryptOptions, type Lookup, type SubmissionReference } from "./client/client.js";
export { fetchNetwork } from "./client/endpoints.js";
export {
  ClockError, type ErrorCode, type Failure, ForkError, LocalError, OperatorError, type ProblemCode, RequestError, SuccessorError, UntrustedIssuerError,
} from "./client/errors.js";
export type { FollowOptions, Output, PublishedRound, RoundVerifier } from "./client/follow.js";
export { Issuer, type IssuerSigner } from "./client/issuer.js";
export type { LatestRound } from "./client/latest.js";
export type { SavedSubmission, SubmitOptions } from "./client/saved.js";
export { IndexedDbStore, type SubmissionStore } from "./client/store.js";
export { parseNetwork, PAYLOAD_SIZE, SUBMISSION_SIZE, VerificationError } from "./protocol/index.js";
export type { Header, Network, ProvenStatus, Receipt, SubmissionId } from "./protocol/index.js";
