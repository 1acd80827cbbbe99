# The TypeScript proxy check misread the dispatcher

Status: fixed

**Found by** an independent model tester of clients. With a proxy dispatcher of `undici` 8, every request was refused. With `HTTPS_PROXY` set from the start and `HTTP_PROXY` set later, as by dotenv, a request to an `http://` operator bypassed the proxy.

**Cause.** The check read the class name under one global key, where `undici` 8 stores a wrapper. It also read the current variables, while `EnvHttpProxyAgent` reads them once.

**Fix.** It follows the wrapper to the second key, and refuses if the agent for the URL's scheme is a direct one.

**Cost.** Both depend on names inside `undici`. If the agents' names change, only the check of a late variable is lost.

**Test.** "a request fails if Node.js would bypass the proxy" in `client-proxy.test.js`.
