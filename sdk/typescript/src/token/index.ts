// "petrel-sdk/token": blind tokens, with which a wallet pays any amount and shares a network. docs/tokens.md is the
// guide.
export { type DeviceOptions, TokenDevice, type TokenPublication } from "./device.js";
export { TokenError } from "./errors.js";
export { type Epoch, PrivateTokenKeys, PublicTokenKeys } from "./keys.js";
export type { TokenRequest, TokenResponse } from "./messages.js";
export { decodePayload, encodePayload, type Token, trimPadding } from "./payload.js";
export type { PurchasedToken } from "./spend.js";
export type { DebitPurchase, TokenBackend } from "./sql-backend.js";
export type { EpochTotals } from "./sql-epochs.js";
export type { MakeTokenPayments, TokenPayment, TokenPayments } from "./sql-payments.js";
export { TokenStore } from "./sql-token-store.js";
