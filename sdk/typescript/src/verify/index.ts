// The verifier as a library. It needs Node.js.

export { verifyEvidence } from "./evidence.js";
export { type Failure, TranscriptError } from "./failure.js";
export { createRoundVerifier, type RoundVerifierOptions } from "./round-verifier.js";
export { type VerifiedRound, type VerifyOptions, verifyTranscript } from "./transcript.js";
