# The archive in a bucket

## Problem

Five years of transcripts are 35 TB and 12 million inodes at 60,000 submissions a round, and 202 TB at 350,000. They could only be in a local directory.

## Design

The archive keeps writing each round as before. A background loop moves a round once three later ones are published, and then sets the bucket's name in the round's record.
A file is looked for in the round's directory, and then in the bucket if the record names it, or else on the workers. That one order replaces any state for single files:
a repaired file is simply local again, and the loop uploads whatever is local.

| Question | Options | Choice |
|---|---|---|
| Where is the record? | In the bucket, or local | Local, at 3 to 11 kB in the tests. Headers then survive an outage, and the scan of 16 rounds a second costs no request. In the bucket it would be 1.4 million listings a day. |
| What confirms an object? | Its ETag, `Content-MD5`, or reading it | `Content-MD5`, and then all its bytes against the content hash. A proxy that answers 200 and drops the upload passes the first two. The cost is egress: about a sixth of the storage bill at list prices. |
| One request or multipart? | | One. A kill leaves no hidden parts to pay for, and no file of 6,000,000 rows reaches the limit of 5 GB. A cut upload repeats one file. |
| Chunk hashes | Hash the object when it is opened, or store them | A second object. The content hash authenticates it, and without it the first byte of a range would wait for the whole file. |
| Two operators or networks with one prefix | A marker object that claims it, or separate keys | The key has the network and the operator. A marker needs a conditional write, which not every store has. |
| Scrubbing | Hash one round a minute, as on disk | List one a minute, and read one in 60. Hashing would read ten times what is uploaded. |
| Credentials for a running operator | Send them to the admin listener, or store them | The command stores them, and the request has no parameter. That listener has no authentication. |
| Default endpoint and credentials | The library's chain | None. A missing variable is an error that names it, and nothing asks a metadata service. |
| Who uploads in a pool? | The coordinator, or workers | Workers, a file each in turn. The coordinator's link would carry each byte three times inwards: for MD5, for the upload and for the check. |
| A replaced disk | Upload the record too, or rebuild it | Rebuild it from the manifest with this operator's own signature. A stored record would let whoever controls the bucket choose the hashes. |

Objects are deleted only for a record that has named the bucket and has then lost files. I first deleted whatever a record did not list. But a replaced disk during an outage
can rebuild a record with only the lists, and would then have deleted the last copy of a transcript.

A store that refuses every request looks like an outage for ever, while the inventory still claims its rounds and peers prune on that. After 10 minutes of failed uploads they count as missing.

## Keeping the bucket off the critical path

A round reads only its predecessor's input IDs, which are local. Three shared resources could still have carried a stall, and each is now separate for old rounds: the locks of lookups,
the lock for building indexes, and the lock under which files are hashed. One read that takes 10 s fails all reads for the next 10 s. No record lock is held during a request.

## What the tests found

- A reader reopened a range after any failure of a reused response. A proxy that cut each response after 5,000 bytes made it crawl through 12 MB in thousands of requests, and never fail. It now reopens once, for a response from an earlier read.
- The scrub read every 60th round that it visited, so with a round count that shares a factor with 60, some were never read. The choice is now random.
- SeaweedFS creates a bucket on its first upload, so "a wrong bucket is refused" needs a 403 from the proxy. It also creates no second volume in its first 15 s, which each test with it waits for. Three of its flags made no difference.
- Eleven processes and the store on three cores published rounds of 2 s after 5.8 s, and one operator's uploads fell behind for good, so `move-archive` never returned. The test has rounds of 4 s, and 16 files are uploaded at once in place of 8.

Nine operators, one with two workers, then passed an outage with hung requests, two kills inside an upload, cut and altered uploads and a zeroed object. The slowest of 11 loaded rounds took 2.6 s, and every operator's copy of every round verified.

## Limits

- Only SeaweedFS on loopback was tested, with small rounds. No throughput to a real provider was measured.
- Uploads wait for the link's scheduler, but reading back does not. A file that has started goes on during a round.
- A download that is reading parts when their round moves is cut, and the client resumes elsewhere.
