import assert from "node:assert/strict";
import { test } from "node:test";
import { fetchRound } from "../dist/payout/round.js";

test("a worker with tokens keeps the input IDs only of a round that it may skip", async () => {
  const source = { retryDuringOutage: (sendRequest) => sendRequest() };
  const staging = { stageRange: async (_, range) => range.inputIds };
  const verifyRound = {
    async *streamRanges() {
      yield { firstIndex: 0, inputIds: ["a", "b"] };
    },
  };
  for (const [options, expectedIds] of [
    [{}, ["a", "b"]],
    [{ usesTokens: true, skipRounds: [7] }, ["a", "b"]],
    [{ usesTokens: true, skipRounds: [6] }, []],
  ]) {
    const round = await fetchRound(source, { round: 7, input_count: 2 }, staging, { verifyRound, ...options });
    assert.deepEqual(round.inputIds, expectedIds, JSON.stringify(options));
  }
});
