# A slow downlink multiplied each download

Status: fixed

An independent model tester of the wallet tools found it on release 0.3.0. At 6 to 10 Mbit/s, the payout loop received each transcript about five times.

Hedging and the timeout of an offer both took a slow request for a slow operator. The copies slowed the link further, and the timeout then discarded every unfinished file.

A download now tells the two apart. While a quorum of operators is sending, an honest one is among them, so the link is the limit. The same holds while the download keeps half the rate of those times. It then starts no hedge, and its timeout does not run. The timeout also grows only with the bytes that arrive, so an offer that sends nothing costs 10 s at any round size.

Cost: the pieces of an operator that freezes during a download move to another only when the link has room (not measured). A slow link to fewer holders than a quorum still gets hedges. Test: `TestSlowDownlinkCarriesATranscriptOnce` in `client`.

In one run of the tester's reproduction, a transcript of 22 MB took 24 MB and 32 s at 6 Mbit/s. The tester had measured 79 and 134 MB, in 109 and 182 s.

The TypeScript SDK hedged its lists and transcripts by time alone. It downloads from one source at a time, so it now measures the link when a hedge is due: for 2 s it reads one large file from every operator. If a quorum sends throughout, the total rate is the link's capacity, and no hedge starts while the process receives at half of it. That ends after about twice the expected size, so a padded transcript gains little. Cost: the probe, which also delays the hedge for a slow operator by up to 7 s. Tests: `sdk/typescript/test/client-link.test.js`, in virtual time. A list of 2.05 MB took 2.13 MB at 240 kbit/s.
