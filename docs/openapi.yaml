openapi: 3.0.3
info:
  title: Petrel operator API
  version: "1"
  description: |
    Every operator serves this API at its `api_url`, to any origin. Only receipts,
    headers and proofs are signed: verify them as spec.md says, and treat all else as
    one operator's claim. http-api.md has the retry rules. Clients ignore unknown
    fields and follow no redirects.
  license: {name: Apache-2.0}
paths:
  /v1/submissions:
    post:
      operationId: submit
      summary: Submit one submission. Sending the same bytes again adds nothing.
      requestBody:
        required: true
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: A quorum holds the submission.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Receipt"}}
        "400": {$ref: "#/components/responses/Refusal"}
        "403": {$ref: "#/components/responses/Refusal"}
        "410": {$ref: "#/components/responses/Refusal"}
        "413": {$ref: "#/components/responses/Refusal"}
        "425": {$ref: "#/components/responses/Retry"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/submissions/batch:
    post:
      operationId: submitBatch
      summary: Submit 1 to 1,024 submissions, in at most 2 MiB.
      requestBody:
        required: true
        description: One submission a line, in standard base64 with padding, as `petrel encrypt` prints them.
        content:
          text/plain: {schema: {type: string}}
      responses:
        "200":
          description: A receipt or a refusal for each submission, in request order.
          content:
            application/json: {schema: {$ref: "#/components/schemas/BatchResponse"}}
        "400": {$ref: "#/components/responses/Refusal"}
        "413": {$ref: "#/components/responses/Refusal"}
        "429": {$ref: "#/components/responses/Retry"}
  /v1/submissions/{id}:
    get:
      operationId: lookUp
      summary: Get the state of a submission ID, with a proof if it is published or expired.
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/SubmissionID"}}
      responses:
        "200":
          description: The state, also for an ID that was never sent.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Lookup"}}
        "400": {$ref: "#/components/responses/Refusal"}
        "429": {$ref: "#/components/responses/Retry"}
        "500": {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/rounds/latest:
    get:
      operationId: getLatestRound
      summary: Get this operator's last published round. `wait` applies only before round 1.
      parameters:
        - {$ref: "#/components/parameters/Wait"}
      responses: &roundResponses
        "200":
          description: The round.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Round"}}
        "400": {$ref: "#/components/responses/Refusal"}
        "404": {$ref: "#/components/responses/Refusal"}
        "500": {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/rounds/{round}:
    get:
      operationId: getRound
      summary: Get a round. 404 until it is published.
      parameters:
        - {$ref: "#/components/parameters/Round"}
        - {$ref: "#/components/parameters/Wait"}
      responses: *roundResponses
  /v1/rounds/{round}/trace:
    get:
      operationId: getTrace
      summary: Get this operator's jobs and resource usage during a round. It keeps those of its last 32 rounds until it restarts.
      parameters:
        - {$ref: "#/components/parameters/Round"}
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200":
          description: The trace.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Trace"}}
        "400": {$ref: "#/components/responses/Refusal"}
        "404": {$ref: "#/components/responses/Refusal"}
        "500": {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/rounds/{round}/inputs:
    get:
      operationId: getInputIDs
      summary: Get the sorted input IDs, the leaves of `input_root`, as 8 bytes of big-endian label and 32 of hash each.
      parameters:
        - {$ref: "#/components/parameters/Round"}
        - {$ref: "#/components/parameters/Wait"}
      responses: &downloadResponses
        "200": {$ref: "#/components/responses/Download"}
        "206": {description: The requested range. Only one range a request is honoured.}
        "304": {description: The content matches `If-None-Match`.}
        "400": {$ref: "#/components/responses/Refusal"}
        "404": {$ref: "#/components/responses/Refusal"}
        "410": {$ref: "#/components/responses/Refusal"}
        "416": {description: The range is outside the content.}
        "429": {$ref: "#/components/responses/Retry"}
        "500": {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/rounds/{round}/outputs:
    get:
      operationId: getOutputs
      summary: Get the sorted payloads, the leaves of `output_root`.
      parameters:
        - {$ref: "#/components/parameters/Round"}
        - {$ref: "#/components/parameters/Wait"}
        - name: encoding
          in: query
          description: "`hex` is text with one lower-case payload a line; `binary` is 256 bytes a payload."
          schema: {type: string, enum: [hex, binary], default: hex}
      responses: *downloadResponses
  /v1/rounds/{round}/transcript/{file}:
    get:
      operationId: getTranscriptFile
      summary: Get a file of this operator's transcript. `manifest.json` lists the others. The answer is 410 `pruned` if the transcript is older than the operator's retention.
      parameters:
        - {$ref: "#/components/parameters/Round"}
        - {name: file, in: path, required: true, schema: {type: string}}
        - {$ref: "#/components/parameters/Wait"}
      responses: *downloadResponses
  /v1/network:
    get:
      operationId: getNetwork
      summary: Get the network file. Accept it only if its recomputed ID is one that you already trust.
      responses:
        "200": {$ref: "#/components/responses/Network"}
  /v1/successor:
    get:
      operationId: getSuccessor
      summary: Get the successor's network file. Accept it only if the closing amendment names its recomputed ID.
      responses:
        "200": {$ref: "#/components/responses/Network"}
        "404": {$ref: "#/components/responses/Refusal"}
        "500": {$ref: "#/components/responses/Refusal"}
  /v1/predecessors/{network_id}:
    parameters:
      - {name: network_id, in: path, required: true, schema: {$ref: "#/components/schemas/Bytes32"}}
    get:
      operationId: getPredecessor
      summary: Get the proof that an earlier network has handed over. Verify it like that network's `/v1/amendments`, with your own copy of its file.
      responses:
        "200":
          description: The earlier network's file, amendments and latest known header.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Predecessor"}}
        "400": {$ref: "#/components/responses/Refusal"}
        "404": {$ref: "#/components/responses/Refusal"}
    put:
      operationId: putPredecessor
      summary: Deliver that proof, as the earlier network's operators do. It is stored if it is valid and its header is later than the stored one.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Predecessor"}}
      responses:
        "204": {description: The operator holds this proof or a later one.}
        "400": {$ref: "#/components/responses/Refusal"}
        "404": {$ref: "#/components/responses/Refusal"}
        "413": {$ref: "#/components/responses/Refusal"}
        "429": {$ref: "#/components/responses/Retry"}
        "500": {$ref: "#/components/responses/Refusal"}
  /v1/amendments:
    get:
      operationId: getAmendments
      summary: Get the adopted amendments and the latest header, whose `configuration_hash` authenticates them.
      responses:
        "200":
          description: The amendments in order of adoption.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Amendments"}}
        "500": {$ref: "#/components/responses/Refusal"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/rosters:
    get:
      operationId: getRosters
      summary: For operators. Get a header that proves the latest roster change or proposal, also while this operator is recovering.
      responses:
        "200":
          description: The amendments and roster changes up to that header, without keys.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Amendments"}}
        "404": {$ref: "#/components/responses/Refusal"}
  /v1/roster-messages:
    post:
      operationId: postRosterMessage
      summary: For operators. Deliver a signed message of a proposed roster's key generation, or the approved key.
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object}}
      responses:
        "204": {description: The operator has taken the message.}
        "400": {$ref: "#/components/responses/Refusal"}
        "404": {$ref: "#/components/responses/Refusal"}
        "413": {$ref: "#/components/responses/Refusal"}
        "429": {$ref: "#/components/responses/Retry"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get this operator's view of its peers and of the rounds in progress.
      responses:
        "200":
          description: The status, in every state.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
  /v1/evidence:
    get:
      operationId: getEvidence
      summary: Get the signed proofs of misbehaviour that this operator holds.
      responses:
        "200":
          description: The evidence, normally none.
          content:
            application/json: {schema: {$ref: "#/components/schemas/EvidenceList"}}
  /v1/evidence/files/{hash}:
    get:
      operationId: getEvidenceFile
      summary: Get a batch body, list, proof or share that evidence names by content hash.
      parameters:
        - {name: hash, in: path, required: true, schema: {$ref: "#/components/schemas/Bytes32"}}
      responses: *downloadResponses
  /healthz:
    get:
      operationId: getHealth
      summary: Check that the process is alive.
      responses:
        "200": {$ref: "#/components/responses/OK"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the operator can vote, mix and sign.
      responses:
        "200": {$ref: "#/components/responses/OK"}
        "503": {$ref: "#/components/responses/Retry"}
components:
  parameters:
    Round: {name: round, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
    Wait:
      name: wait
      in: query
      description: Long-poll until the round is published, for a duration such as `30s`. More than `50s` counts as `50s`.
      schema: {type: string}
  responses:
    OK:
      description: The text `ok`.
      content:
        text/plain: {schema: {type: string}}
    Network:
      description: A network file.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Network"}}
    Download:
      description: A file, whose `ETag` changes with its content. Downloads share a rate limit, which is lower while a round mixes.
      headers:
        Cache-Control:
          required: true
          description: Immutable only if the URL contains the content hash.
          schema: {type: string, pattern: "no-cache|immutable"}
        ETag: {required: true, schema: {type: string}}
        Accept-Ranges: {required: true, schema: {type: string, enum: [bytes]}}
      content:
        application/octet-stream: {}
        application/json: {}
        text/plain: {}
    Refusal:
      description: This operator will not serve the request as it is.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Retry:
      description: Send the same bytes again, to another operator now or to this one after `Retry-After`.
      headers:
        Retry-After: {required: true, description: Seconds., schema: {type: integer, minimum: 1}}
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
  schemas:
    Bytes32: {type: string, pattern: "^[0-9a-f]{64}$", description: "A hash, key or point."}
    SubmissionID: {type: string, pattern: "^[1-9][0-9]*-[0-9a-f]{64}$", description: LABEL-HEX.}
    RoundNumber: {type: integer, format: int64, minimum: 0, description: "A round or label, below 2^53. Rounds count from 1."}
    OperatorIndex: {type: integer, minimum: 1, description: An index in the roster.}
    Time: {type: string, format: date-time}
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code: {type: string, enum: [invalid_submission, unauthorized, too_large, expired, too_early, overloaded, round_full, no_quorum, recovering, invalid_request, not_found, method_not_allowed, pruned, internal]}
        detail: {type: string}
        submission_id: {$ref: "#/components/schemas/SubmissionID"}
        retry_after_seconds: {type: integer, description: "Repeats Retry-After. Present for the statuses 425, 429 and 503."}
        reason: {type: string, description: "Refines the code. With `overloaded`, `awaiting_submissions` means that the round that would publish the submission has fewer than min_round_size submissions. The submission is stored and may still be published: send the same bytes again. `mixing_rate`, `memory`, `disk` and `late_rounds` name the limit of the operator's capacity that a new submission would exceed."}
        submission_count: {type: integer, description: "With `awaiting_submissions`: the distinct submissions that the round has."}
        min_round_size: {type: integer, description: "With `awaiting_submissions`: the submissions that the round needs."}
    Signature:
      type: object
      required: [operator, signature]
      properties:
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    BatchHeader:
      type: object
      required: [label, source, lane, sequence, parent, count, root, body]
      properties:
        label: {$ref: "#/components/schemas/RoundNumber"}
        source: {$ref: "#/components/schemas/OperatorIndex"}
        lane: {type: string, pattern: "^[0-9]+$", description: "An unsigned 64-bit integer in decimal."}
        sequence: {type: string, pattern: "^[0-9]+$", description: "An unsigned 64-bit integer in decimal."}
        parent: {$ref: "#/components/schemas/Bytes32"}
        count: {type: integer}
        root: {$ref: "#/components/schemas/Bytes32"}
        body: {$ref: "#/components/schemas/Bytes32"}
    Receipt:
      type: object
      required: [version, submission_id, round, batch, index, path, signatures]
      properties:
        version: {type: integer}
        submission_id: {$ref: "#/components/schemas/SubmissionID"}
        round: {$ref: "#/components/schemas/RoundNumber"}
        batch: {$ref: "#/components/schemas/BatchHeader"}
        index: {type: integer, description: "The index in the batch from 0."}
        path: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        signatures: {type: array, items: {$ref: "#/components/schemas/Signature"}}
    SubmitResult:
      type: object
      properties:
        receipt: {$ref: "#/components/schemas/Receipt"}
        problem: {$ref: "#/components/schemas/Problem"}
    BatchResponse:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/SubmitResult"}, description: "Each has exactly one of its two fields."}
    SignedHeader:
      type: object
      required: [version, network_id, round, previous_header_hash, configuration_hash, input_count, input_root, output_root, header_hash, signatures]
      properties:
        version: {type: integer}
        network_id: {$ref: "#/components/schemas/Bytes32"}
        round: {$ref: "#/components/schemas/RoundNumber"}
        previous_header_hash: {$ref: "#/components/schemas/Bytes32"}
        configuration_hash: {$ref: "#/components/schemas/Bytes32"}
        input_count: {type: integer}
        input_root: {$ref: "#/components/schemas/Bytes32"}
        output_root: {$ref: "#/components/schemas/Bytes32"}
        key_id: {$ref: "#/components/schemas/Bytes32"}
        key_first_label: {$ref: "#/components/schemas/RoundNumber"}
        next_key_id: {$ref: "#/components/schemas/Bytes32"}
        next_key_first_label: {$ref: "#/components/schemas/RoundNumber"}
        key_lost: {type: boolean}
        roster_id: {$ref: "#/components/schemas/Bytes32"}
        next_roster_id: {$ref: "#/components/schemas/Bytes32"}
        header_hash: {$ref: "#/components/schemas/Bytes32"}
        signatures: {type: array, items: {$ref: "#/components/schemas/Signature"}}
    Round:
      description: The signed header, with unsigned details of this operator.
      allOf:
        - {$ref: "#/components/schemas/SignedHeader"}
        - {$ref: "#/components/schemas/RoundDetails"}
    RoundDetails:
      type: object
      required: [shufflers, skipped, cutoff, published_at, timeline]
      properties:
        shufflers: {type: array, items: {$ref: "#/components/schemas/OperatorIndex"}, description: "This operator's chain in cascade order. Empty for an empty round and while the transcript is backfilled."}
        skipped: {type: array, items: {$ref: "#/components/schemas/OperatorIndex"}}
        cutoff: {$ref: "#/components/schemas/Time"}
        published_at: {$ref: "#/components/schemas/Time"}
        timeline: {type: array, items: {$ref: "#/components/schemas/Event"}}
        usage: {$ref: "#/components/schemas/Usage"}
        delays:
          type: array
          description: Why the round was late, the longest first. Delays can overlap.
          items:
            type: object
            required: [cause, seconds]
            properties:
              cause: {type: string, description: "An open set: not_running, paused, earlier_round, missing_batch, view_change, exclusion, or a reason why this operator was unready."}
              operator: {$ref: "#/components/schemas/OperatorIndex"}
              seconds: {type: number}
        skips:
          type: array
          description: Why operators did not shuffle. It is absent if this operator did not mix the round itself.
          items:
            type: object
            required: [operator, reason]
            properties:
              operator: {$ref: "#/components/schemas/OperatorIndex"}
              reason: {type: string, description: "An open set: misbehaved, silent, slow, paused, accused, or a reason why that operator was unready."}
    Usage:
      type: object
      required: [cpu_seconds, bytes_received, bytes_sent, peak_rss_bytes]
      properties:
        cpu_seconds: {type: number, description: "From cutoff to publication. It and the bytes include the operator's workers."}
        bytes_received: {type: integer, description: "From peers in the same interval."}
        bytes_sent: {type: integer}
        peak_rss_bytes: {type: integer, description: "Of the operator's own process, since it started."}
    Trace:
      type: object
      required: [spans, samples]
      properties:
        spans:
          type: array
          items:
            type: object
            description: One job. It can start before its input has arrived, so its time includes waiting.
            required: [name, start, end, outcome]
            properties:
              name: {type: string, description: An open set.}
              start: {$ref: "#/components/schemas/Time"}
              end: {$ref: "#/components/schemas/Time"}
              source: {$ref: "#/components/schemas/OperatorIndex"}
              outcome: {type: string, enum: [done, rejected, failed, cancelled]}
        samples: {type: array, items: {$ref: "#/components/schemas/UsageSample"}}
        machine: {$ref: "#/components/schemas/Machine"}
        workers:
          type: array
          items:
            type: object
            description: A further machine of the operator's pool.
            required: [index, machine, samples]
            properties:
              index: {type: integer}
              machine: {$ref: "#/components/schemas/Machine"}
              samples: {type: array, items: {$ref: "#/components/schemas/UsageSample"}}
    Machine:
      type: object
      required: [core_count, link_rate]
      properties:
        core_count: {type: integer}
        link_rate: {type: integer, description: "The estimated capacity, in bytes a second."}
    UsageSample:
      type: object
      description: What the process and its machine consumed from the cutoff until this time.
      required: [time, cpu_seconds, bytes_received, bytes_sent]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        cpu_seconds: {type: number}
        bytes_received: {type: integer}
        bytes_sent: {type: integer}
        busy_seconds: {type: number, description: "The mean time for which the cores of the process ran any program."}
        stolen_seconds: {type: number, description: "The mean time for which the host withheld those cores."}
        disk_seconds: {type: number, description: "The time for which the disks of the data directory were busy."}
    Event:
      type: object
      required: [name, time]
      properties:
        name: {type: string, description: "An open set. Examples are sealed, decided, shuffled, list_received, proof_received, skipped, gate_opened, shared, decrypted, header_signed."}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        time: {$ref: "#/components/schemas/Time"}
    Lookup:
      type: object
      required: [submission_id, status]
      properties:
        submission_id: {$ref: "#/components/schemas/SubmissionID"}
        status: {type: string, enum: [unknown, pending, published, expired]}
        round: {$ref: "#/components/schemas/RoundNumber"}
        proof: {$ref: "#/components/schemas/LookupProof"}
    LookupProof:
      type: object
      required: [rounds]
      properties:
        rounds: {type: array, items: {$ref: "#/components/schemas/RoundProof"}, description: "One inclusion; or absence from rounds L and L+1; or one absence with amendments that end the network before L."}
        amendments: {type: array, items: {$ref: "#/components/schemas/AdoptedAmendment"}}
    RoundProof:
      type: object
      required: [header]
      properties:
        header: {$ref: "#/components/schemas/SignedHeader"}
        leaves: {type: array, items: {$ref: "#/components/schemas/InputLeaf"}, description: "The ID's own leaf or its neighbours. Absent for an empty round."}
    InputLeaf:
      type: object
      required: [index, submission_id, path]
      properties:
        index: {type: integer}
        submission_id: {$ref: "#/components/schemas/SubmissionID"}
        path: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
    Amendments:
      type: object
      required: [amendments]
      properties:
        amendments: {type: array, items: {$ref: "#/components/schemas/AdoptedAmendment"}}
        header: {$ref: "#/components/schemas/SignedHeader"}
        keys: {type: array, items: {$ref: "#/components/schemas/JointKey"}, description: "The keys that `header` names, except for the network's first key."}
        rosters: {type: array, items: {$ref: "#/components/schemas/RosterChange"}, description: "Every roster change that `header` or an earlier header has adopted. Verify them before `header`."}
    RosterChange:
      type: object
      required: [roster, header]
      properties:
        roster: {$ref: "#/components/schemas/Roster"}
        header: {$ref: "#/components/schemas/SignedHeader"}
    Roster:
      type: object
      required: [parent, threshold, operators]
      properties:
        parent: {$ref: "#/components/schemas/Bytes32"}
        threshold: {type: integer}
        operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}
    KeyStatus:
      description: The operator's view of the encryption keys. Absent unless the network has key epochs.
      type: object
      required: [id, first_label, age_seconds, next_first_label, lacks_share]
      properties:
        id: {$ref: "#/components/schemas/Bytes32"}
        first_label: {$ref: "#/components/schemas/RoundNumber"}
        age_seconds: {type: number}
        next_id: {$ref: "#/components/schemas/Bytes32"}
        next_first_label: {$ref: "#/components/schemas/RoundNumber"}
        lacks_share: {type: boolean}
        failure: {$ref: "#/components/schemas/RotationFailure"}
        roster_failure: {$ref: "#/components/schemas/RotationFailure"}
    RotationFailure:
      description: The last attempt to replace the latest key, if that has failed. In `roster_failure` the attempt and the indexes are those of the proposed roster.
      type: object
      required: [expiry_round, reason, blockers]
      properties:
        expiry_round: {$ref: "#/components/schemas/RoundNumber"}
        reason: {type: string, description: "absent, no_dealing, invalid_message, no_approval, not_adopted or local_failure"}
        blockers: {type: array, items: {$ref: "#/components/schemas/OperatorIndex"}}
    JointKey:
      type: object
      required: [commitments]
      properties:
        commitments: {type: array, items: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}}
    KeyChange:
      type: object
      required: [id, parent, roster]
      properties:
        id: {$ref: "#/components/schemas/Bytes32"}
        parent: {$ref: "#/components/schemas/Bytes32"}
        roster: {$ref: "#/components/schemas/Bytes32"}
    Predecessor:
      type: object
      required: [network, header]
      allOf: [{$ref: "#/components/schemas/Amendments"}]
      properties:
        network: {$ref: "#/components/schemas/Network"}
    AdoptedAmendment:
      type: object
      required: [round, amendment]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        amendment: {$ref: "#/components/schemas/Amendment"}
    Amendment:
      type: object
      required: [version, expiry_round]
      properties:
        version: {type: integer}
        expiry_round: {$ref: "#/components/schemas/RoundNumber"}
        add_issuers: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        revoke_issuers: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        addresses: {type: array, items: {$ref: "#/components/schemas/AddressChange"}}
        min_round_size: {type: integer}
        max_round_size: {type: integer}
        final_round: {$ref: "#/components/schemas/RoundNumber"}
        successor: {$ref: "#/components/schemas/Bytes32"}
        key: {$ref: "#/components/schemas/KeyChange"}
        roster: {$ref: "#/components/schemas/Roster"}
        approvals: {type: array, items: {$ref: "#/components/schemas/Signature"}}
    AddressChange:
      type: object
      required: [operator]
      properties:
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        api_url: {type: string}
        peer_address: {type: string}
    Network:
      type: object
      required: [version, network_id, genesis_time, round_duration_seconds, max_message_delay_seconds, release_delay_seconds, min_round_size, max_round_size, payload_size, threshold, open_admission, issuers, operators, ceremony_id, dealings, signatures]
      properties:
        version: {type: integer}
        network_id: {$ref: "#/components/schemas/Bytes32"}
        predecessor: {$ref: "#/components/schemas/Bytes32"}
        genesis_time: {$ref: "#/components/schemas/Time"}
        round_duration_seconds: {type: number}
        max_message_delay_seconds: {type: number}
        key_epoch_duration_seconds: {type: number}
        release_delay_seconds: {type: number}
        min_round_size: {type: integer}
        max_round_size: {type: integer}
        payload_size: {type: integer}
        threshold: {type: integer}
        open_admission: {type: boolean}
        issuers: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}
        ceremony_id: {$ref: "#/components/schemas/Bytes32"}
        dealings: {type: array, items: {$ref: "#/components/schemas/Dealing"}}
        signatures: {type: array, items: {$ref: "#/components/schemas/Signature"}}
    Operator:
      type: object
      required: [index, name, api_url, peer_address, identity_key, share_key]
      properties:
        index: {$ref: "#/components/schemas/OperatorIndex"}
        name: {type: string}
        api_url: {type: string}
        peer_address: {type: string}
        identity_key: {$ref: "#/components/schemas/Bytes32"}
        share_key: {$ref: "#/components/schemas/Bytes32"}
    Dealing:
      type: object
      required: [commitments, encrypted_shares]
      properties:
        commitments: {type: array, items: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}}
        encrypted_shares: {type: array, items: {type: string, pattern: "^[0-9a-f]+$"}}
    Status:
      type: object
      required: [network_id, operator, version, kernel, state, time, open_round, open_round_size, next_cutoff, latest_round, rounds, peers, evidence_count, disk_free_bytes]
      properties:
        network_id: {$ref: "#/components/schemas/Bytes32"}
        roster_id: {$ref: "#/components/schemas/Bytes32"}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        version: {type: string}
        kernel: {type: string}
        state: {type: string, enum: [ready, recovering, no_quorum, halted]}
        reason: {type: string, description: "Why the state is not ready: catching_up, data_lost, abstaining, no_quorum, forked, disk_full, storage_failed, job_failed, no_workers, no_key_share, retired, round_stalled or wrong_clock. Later releases may add values."}
        detail: {type: string, description: "The reason as a sentence for people."}
        failure_margin: {type: integer, description: "The ready operators that this one knows of, minus the quorum. In the state no_quorum, a peer that is heard and has no fault of its own counts as ready. Slow operators lower it, but not below 0."}
        observed_slow: {type: array, items: {$ref: "#/components/schemas/OperatorIndex"}, description: "The peers whose links to this operator are slow or lossy, and this operator if its own machine is slow. Absent if empty."}
        time: {$ref: "#/components/schemas/Time"}
        open_round: {$ref: "#/components/schemas/RoundNumber"}
        open_round_size: {type: integer}
        next_cutoff: {$ref: "#/components/schemas/Time"}
        latest_round: {$ref: "#/components/schemas/RoundNumber"}
        rounds: {type: array, items: {$ref: "#/components/schemas/RoundProgress"}, description: "The rounds between cutoff and publication."}
        peers: {type: array, items: {$ref: "#/components/schemas/PeerStatus"}}
        evidence_count: {type: integer}
        disk_free_bytes: {type: integer}
        disk_days_left: {type: number}
        transcripts: {$ref: "#/components/schemas/TranscriptStatus"}
        key: {$ref: "#/components/schemas/KeyStatus"}
        workers: {type: array, items: {$ref: "#/components/schemas/WorkerStatus"}, description: "Absent unless the operator is a pool of machines."}
    WorkerStatus:
      type: object
      description: One machine of an operator's pool. The numbers are 0 unless it is connected. The peak and the LAN bytes cover the life of its process.
      required: [name, state, core_count, memory_limit_bytes, disk_free_bytes, peak_rss_bytes, lan_bytes_sent, lan_bytes_received]
      properties:
        name: {type: string}
        state: {type: string, description: "invited, disconnected, excluded, waiting, active or leaving. Later releases may add values."}
        core_count: {type: integer}
        memory_limit_bytes: {type: integer}
        disk_free_bytes: {type: integer}
        peak_rss_bytes: {type: integer}
        lan_bytes_sent: {type: integer}
        lan_bytes_received: {type: integer}
    TranscriptStatus:
      type: object
      description: Copies, here and at reachable peers, of the transcripts within this operator's retention.
      required: [missing_count, backfill_count, sole_copy_count, under_replicated_count, under_replicated]
      properties:
        first_retained_round: {type: integer, description: "The first round that this operator has not pruned."}
        sole_evidence_count: {type: integer, description: "The number of items of evidence that only this operator holds. Absent if 0."}
        awaiting_peers_count: {type: integer, description: "The part of under_replicated_count that only unreachable operators lack. Absent if 0."}
        missing_count: {type: integer, description: "Missing or damaged here."}
        backfill_count: {type: integer, description: "The part of missing_count that is being fetched. No reachable peer has the rest. Neither count is below the number of rounds, pruned ones included, whose header, input IDs or outputs are being fetched."}
        sole_copy_count: {type: integer, description: "The number of transcripts that only this operator holds."}
        under_replicated_count: {type: integer, description: "The number of transcripts that have at least one copy, but fewer copies than a quorum and than the number of operators that should retain them."}
        under_replicated:
          type: array
          maxItems: 16
          description: The under-replicated rounds and the rounds without a copy, fewest copies first.
          items:
            type: object
            required: [first_round, last_round, copy_count]
            properties:
              first_round: {$ref: "#/components/schemas/RoundNumber"}
              last_round: {$ref: "#/components/schemas/RoundNumber"}
              copy_count: {type: integer}
    PeerStatus:
      type: object
      required: [operator, is_heard, is_suspected, is_recovering, clock_offset_seconds]
      properties:
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        is_heard: {type: boolean}
        is_suspected: {type: boolean}
        is_recovering: {type: boolean}
        is_ready: {type: boolean, description: "True if this operator hears the peer and does not suspect it, and the peer can vote, mix and sign."}
        reason: {type: string, description: "The reason that the peer last gave for not being ready, or partly_connected if it lacks a link to another ready operator."}
        clock_offset_seconds: {type: number, description: "The peer's clock minus this operator's."}
    RoundProgress:
      type: object
      required: [round, phase, input_count, timeline]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        phase: {type: string, enum: [agreeing, shuffling, decrypting, signing]}
        input_count: {type: integer}
        timeline: {type: array, items: {$ref: "#/components/schemas/Event"}}
    EvidenceList:
      type: object
      required: [evidence]
      properties:
        evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}
    Evidence:
      type: object
      required: [version, kind, round, operator]
      properties:
        version: {type: integer}
        kind:
          type: string
          enum: [double_signature, two_decisions, forked_lane, invalid_batch, lost_receipt, bad_list, bad_shuffle_proof, bad_input_projection,
            bad_output_projection, bad_slice_share, bad_check_share, bad_shuffle, bad_share]
        round: {$ref: "#/components/schemas/RoundNumber"}
        operator: {type: integer, description: "The accused. 0 for two_decisions and lost_receipt."}
        statements: {type: array, items: {$ref: "#/components/schemas/SignedStatement"}}
        certificates: {type: array, items: {$ref: "#/components/schemas/Certificate"}}
        batches: {type: array, items: {$ref: "#/components/schemas/SignedBatchHeader"}}
        receipt: {$ref: "#/components/schemas/Receipt"}
        expiry: {$ref: "#/components/schemas/LookupProof"}
        shuffle: {$ref: "#/components/schemas/Shuffle"}
        share: {$ref: "#/components/schemas/Share"}
        stage: {$ref: "#/components/schemas/SignedStage"}
        stages: {type: array, items: {$ref: "#/components/schemas/Stage"}}
        proof: {$ref: "#/components/schemas/ProofRecord"}
        slice_share: {$ref: "#/components/schemas/SliceShare"}
        check_share: {$ref: "#/components/schemas/CheckShare"}
        key_header: {$ref: "#/components/schemas/SignedHeader"}
        key: {$ref: "#/components/schemas/JointKey"}
    Statement:
      type: object
      required: [type, round, slot, digest]
      properties:
        type: {type: integer}
        round: {$ref: "#/components/schemas/RoundNumber"}
        slot: {type: integer}
        digest: {$ref: "#/components/schemas/Bytes32"}
    SignedStatement:
      type: object
      required: [statement, signature]
      properties:
        statement: {$ref: "#/components/schemas/Statement"}
        signature: {$ref: "#/components/schemas/Signature"}
    Certificate:
      type: object
      required: [statement, signatures]
      properties:
        statement: {$ref: "#/components/schemas/Statement"}
        signatures: {type: array, items: {$ref: "#/components/schemas/Signature"}}
    SignedBatchHeader:
      type: object
      required: [header, signature]
      properties:
        header: {$ref: "#/components/schemas/BatchHeader"}
        signature: {$ref: "#/components/schemas/Signature"}
    Stage:
      type: object
      required: [round, input_root, row_count, epoch, position, operator, parent, input_list, output_list]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        input_root: {$ref: "#/components/schemas/Bytes32"}
        row_count: {type: integer}
        epoch: {type: integer}
        position: {type: integer}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        parent: {$ref: "#/components/schemas/Bytes32"}
        input_list: {$ref: "#/components/schemas/Bytes32"}
        output_list: {$ref: "#/components/schemas/Bytes32"}
    SignedStage:
      type: object
      required: [stage, signature]
      properties:
        stage: {$ref: "#/components/schemas/Stage"}
        signature: {$ref: "#/components/schemas/Signature"}
    Projection:
      type: object
      required: [a, b]
      properties:
        a: {$ref: "#/components/schemas/Bytes32"}
        b: {$ref: "#/components/schemas/Bytes32"}
    ProofRecord:
      type: object
      required: [round, chain, position, operator, input, output, proof, signature]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        chain: {$ref: "#/components/schemas/Bytes32"}
        position: {type: integer}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        input: {$ref: "#/components/schemas/Projection"}
        output: {$ref: "#/components/schemas/Projection"}
        proof: {$ref: "#/components/schemas/Bytes32"}
        signature: {$ref: "#/components/schemas/Signature"}
    Slice:
      type: object
      required: [start, end]
      properties:
        start: {type: integer}
        end: {type: integer}
    SliceShare:
      type: object
      required: [round, chain, slice, operator, file, signature]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        chain: {$ref: "#/components/schemas/Bytes32"}
        slice: {$ref: "#/components/schemas/Slice"}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        file: {$ref: "#/components/schemas/Bytes32"}
        signature: {$ref: "#/components/schemas/Signature"}
    CheckShare:
      type: object
      required: [round, chain, slice, plaintexts, operator, data, signature]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        chain: {$ref: "#/components/schemas/Bytes32"}
        slice: {$ref: "#/components/schemas/Slice"}
        plaintexts: {$ref: "#/components/schemas/Bytes32"}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        data: {type: string, pattern: "^[0-9a-f]{768}$"}
        signature: {$ref: "#/components/schemas/Signature"}
    StageV1:
      type: object
      required: [round, input_root, row_count, position, operator, parent, input_list, output_list]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        input_root: {$ref: "#/components/schemas/Bytes32"}
        row_count: {type: integer}
        position: {type: integer}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        parent: {$ref: "#/components/schemas/Bytes32"}
        input_list: {$ref: "#/components/schemas/Bytes32"}
        output_list: {$ref: "#/components/schemas/Bytes32"}
    Shuffle:
      type: object
      required: [stage, proof, signature]
      properties:
        stage: {$ref: "#/components/schemas/StageV1"}
        proof: {$ref: "#/components/schemas/Bytes32"}
        signature: {$ref: "#/components/schemas/Signature"}
    Share:
      type: object
      required: [round, input_root, row_count, operator, stage, list, file, signature]
      properties:
        round: {$ref: "#/components/schemas/RoundNumber"}
        input_root: {$ref: "#/components/schemas/Bytes32"}
        row_count: {type: integer}
        operator: {$ref: "#/components/schemas/OperatorIndex"}
        stage: {$ref: "#/components/schemas/Bytes32"}
        list: {$ref: "#/components/schemas/Bytes32"}
        file: {$ref: "#/components/schemas/Bytes32"}
        signature: {$ref: "#/components/schemas/Signature"}
