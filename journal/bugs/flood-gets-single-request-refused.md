# One client's flood got another's single submission refused

Status: fixed

`petrel.TestFloodedOperatorServesValidSubmissions` failed once on an overloaded core: a valid submission got "the verification queue is full". With its entry stopped for 0.55 s in every 0.7 s, it failed in both of two runs.

While the queue was long, the entry refused every request that had waited for 0.5 s. If one pass over a flood took that long, this included a request that was next in turn.

A client whose queued submissions are within an equal share of 256 is now exempt. With the same pauses, the test passed in three of three runs.
The cost is that up to 256 submissions wait for their turn or the reply timeout, instead of 0.5 s.

The fix was dropped once, because `TestOverdueRequestIsRefusedOnlyFromALongQueue` required this very refusal. Its refused request now exceeds its share. A reviewer rejected a first replacement, which no longer tested that a short queue is spared.

Test: `admission.TestOverdueRequestWithinItsShareSurvivesAFlood`.
