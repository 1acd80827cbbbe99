# TypeScript never contacted a mirror whose URL had a password

Status: fixed

**Found by** an independent model tester of the clients. A follower retried a pruned round without end and reported a failed connection. The Go commands read the same URL.

**Cause.** `fetch` refuses a URL with a user name.

**Fix.** The SDK sends the name and the password in an `Authorization` header, as Go does.

**Cost.** None.

**Test.** `verify-sources.test.js`.
