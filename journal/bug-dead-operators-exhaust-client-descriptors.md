# Operators that were switched off exhausted a Go client's descriptors

Status: fixed

An independent model tester dropped the packets of four operators while a service made 40 submissions a second. After 51 s it had used up 16,384 descriptors.

**Cause.** `net/http` continues a dial after its request is cancelled, and the dialer had no timeout. The same holds for a TLS handshake with a frozen process.

**Fix.** A dial ends after 10 s. While a host has 16 pending dials or handshakes and has completed none for a second, further ones fail at once. A burst to a healthy host is not limited.

**Cost.** A host that returns can be refused until one of the pending dials ends. Behind a proxy, a connection counts as complete once the proxy answers.

**Test.** `TestHostThatNeverAnswersCostsFewSockets`.
