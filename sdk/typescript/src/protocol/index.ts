// The public formats of docs/spec.md and their checks. These modules run in browsers and in Node.js.

export * from "./amendment.js";
export * from "./bytes.js";
export * from "./configuration.js";
export * from "./errors.js";
export * from "./genesis-marker.js";
export * from "./group.js";
export * from "./header.js";
export * from "./key-epochs.js";
export * from "./keys.js";
export * from "./lookup.js";
export * from "./marker.js";
export * from "./merkle.js";
export * from "./network.js";
export * from "./receipt.js";
export * from "./roster.js";
export * from "./roster-chain.js";
export * from "./signatures.js";
export * from "./submission.js";
export * from "./submission-id.js";
