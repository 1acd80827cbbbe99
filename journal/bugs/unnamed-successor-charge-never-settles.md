# Withdrawals on a successor without a handover were debited but never settled

Status: fixed

**Found by** an independent model tester of network changes. The closing amendment got too few approvals, but the back end moved to the successor anyway. Its charge stayed pending, and nothing reported it.

**Cause.** A successor opened by its genesis time alone, and the store accepted a charge in any network that was not closed.

**Fix.** A successor's operators answer 503 until they hold the proof of the closing amendment, or have already published inputs. The checkpoint records the three rounds'
time in which the consumed rounds rule out any successor, and in that time both stores refuse the charges of other networks. If the worker is further behind, the store cannot
know, and accepts the charge so that a real handover goes on. The loop then reports it to `OnRetry` at each round, and `Abandon` refunds it.

**Cost.** A successor opens late if the old network is stalled before it publishes the adoption, or cannot reach the successor's API. A wallet must abandon a running network
before it charges for an unrelated one.

**Tests.** `opstest.TestSuccessorWithoutAHandoverGivesNoReceipt`, `payout.TestRefusedCharges` and `payout-outcomes.test.js`.
