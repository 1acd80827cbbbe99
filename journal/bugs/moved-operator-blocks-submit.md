# A new client counted each moved operator as down

Status: fixed

Independent model testers of upgrades, wallets and auditing moved operators by amendment. With the original file, 17 of 20 runs of `submit` found no quorum of clocks, and `export --operator` used the old address.

**Cause.** The clock requests left together with the request for amendments, and were not repeated at the new addresses. Lookups, comparisons, resumed runs and exports never asked for amendments first.

**Fix.** Clock requests, comparisons and the request for amendments are repeated if too few operators answered and the addresses have changed. The other calls adopt the amendments first.
Addresses also follow the latest verified header, so a slow local clock does not keep old ones.

**Cost.** One more round trip for a new client if too few addresses of its file work.

**Test.** `TestNewClientUsesMovedOperators`.
