# By default, `outputs` printed the payloads of an added issuer

Status: fixed

An independent model tester of the documented limits had five operators add an issuer. `outputs` printed that issuer's payload without a warning, although the payout loop stopped.

**Cause.** The client's list of trusted issuers was empty by default, which meant any issuer.

**Fix.** It defaults to the issuers of the network files that the caller passes. That covers the command, `GetVerifiedOutputs` and `FollowOutputs`. `--allow-any-issuer` and `Options.AllowAnyIssuer` turn it off, as do open admission and `--signatures-only`.

**Cost.** A wallet that has added an issuer key must now list its keys.

**Test.** `TestOutputsStopAtAnAddedIssuerByDefault`.

The TypeScript `followOutputs` and `followRounds` had the same default. They now throw an `UntrustedIssuerError`, with or without `verifyRound`, and take `trustedIssuers` and `allowAnyIssuer`. A list that was given to `createRoundVerifier` replaces the default. The test is in `sdk/typescript/test/client-chain.test.js`.
