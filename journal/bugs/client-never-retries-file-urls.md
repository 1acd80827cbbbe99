# A client stayed cut off after wrong API URLs were corrected

Status: fixed

An independent model tester of network changes gave all operators wrong URLs by amendment, and then restored the original ones. A running worker never learnt of that.

**Cause.** The client asked only the amended URLs.

**Fix.** If no quorum answers within a second, it also asks the URLs of the network file and of earlier amendments for amendments. `RetryDuringOutage` does so between attempts.

**Cost.** Each retry in an outage can take up to 5 s longer for each network. Former URLs receive requests for amendments, and no others.

**Test.** `TestFollowerLearnsCorrectedURLsFromTheFormerOnes`.

The TypeScript client also asks former addresses for amendments. Its test is in `sdk/typescript/test/client-sources.test.js`.
