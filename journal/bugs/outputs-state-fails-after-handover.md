# First runs of `outputs --state` after a handover printed nothing

Status: fixed

Independent model testers of wallets and upgrades found three cases: a start after the old network's last round, a start in a network given by `--successor`, and a start from a mirror with the old operators gone.

**Cause.** The first state was built without the amendments, so neither the command nor the payout loop knew that the network had ended.

**Fix.** Both adopt each network's amendments first, and the loop closes a network whose last header it starts from. With `--follow`, the first run also waits for its starting round and through outages.

**Cost.** One more request to every operator for each network, in the first run.

**Test.** `TestOutputsStateStartsAfterAHandover`. The tester's script passed a made-up cursor into an empty round, which [is now refused](outputs-after-repeats-across-fork.md). A copy that passes a real output's cursor was run instead.
