# A NUL byte in one line refused a whole batch

Status: fixed

**Found by** an independent model tester. A batch with a NUL byte in one line got a single 400 response, although the API promises a receipt or a problem for each line.

**Cause.** The operator splits a batch with the reader for text files, which stops at a NUL byte, because that suggests UTF-16 without a byte order mark.
The [earlier fix](http-limit-deviations.md) for lines that are not base64 came after that check.

**Fix.** Unless the body starts like UTF-16, a NUL byte only makes its line invalid. UTF-16 without a byte order mark is still refused whole, with its cause, since none of its lines could be read.

**Cost.** One more pass over the body, and a copy of a body that has a NUL byte.

**Test.** `api.TestNULByteSpoilsOnlyItsLine`.

The first form of the fix refused UTF-16 whose text began with a space outside Latin-1, as an independent model tester of fixes found. A byte order mark now always counts.
