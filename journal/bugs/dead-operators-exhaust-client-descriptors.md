# Operators that were switched off exhausted a Go client's descriptors

Status: fixed

An independent model tester dropped the packets of four operators while a service made 40 submissions a second. After 51 s it had used up 16,384 descriptors.

**Cause.** `net/http` continues a dial after its request is cancelled, and the dialer had no timeout. The same holds for a TLS handshake with a frozen process.

**Fix.** A dial ends after 10 s. While a host has 16 pending dials or handshakes and has completed none for a second, further ones wait without a socket, for up to 10 s. A burst to a healthy host is not limited.

**Failed attempt.** At first those dials failed at once. On an overloaded core, the client then took healthy hosts for silent, and 53 of 3,200 calls of the tester's control failed.

**Cost.** A host that returns is not dialled until one of the pending dials ends. Behind a proxy, a connection counts as complete once the proxy answers.

**Tests.** `TestHostThatNeverAnswersCostsFewSockets` and `TestDialsSucceedAfterAShortStall`.
