// "petrel-sdk/node": the parts of the client that need Node.js.
export { CheckpointFile } from "./checkpoint-file.js";
export { FileStore } from "./filestore.js";
export { NativeIssuer } from "./native-issuer.js";
export type { NativeOptions } from "./native-process.js";
export { NativeTokenKeys } from "./native-token-keys.js";
export { createNativeVerifier, type NativeVerifierOptions } from "./native-verifier.js";
export { ThreadedIssuer } from "./threaded-issuer.js";
