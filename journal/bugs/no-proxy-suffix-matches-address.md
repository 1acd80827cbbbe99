# A NO_PROXY suffix exempted an IP address

Status: fixed

An independent model tester of recent changes found it on release 0.3.0. With `NO_PROXY=9.9`, the TypeScript client connected directly to 10.9.9.9.

The check applied domain suffixes to every host. It now compares an address only with whole entries. It also refuses the request if the proxy agent of Node.js is active and such a suffix could make that agent connect directly.

Cost: none. Test: "a request fails if Node.js would bypass the proxy" in `sdk/typescript/test/client-proxy.test.js`.
