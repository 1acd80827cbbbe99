# Prometheus alert rules. The "Alerts" section of docs/monitoring.md says what to do for each.
groups:
  - name: petrel
    rules:
      - alert: PetrelOperatorDown
        expr: up{job="petrel"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The admin listener of {{ $labels.instance }} does not answer.

      - alert: PetrelOperatorRestarting
        # An hour also covers a crash at each cutoff.
        expr: changes(petrel_start_time_seconds[1h]) >= 4
        labels: {severity: critical}
        annotations:
          summary: The operator at {{ $labels.instance }} has restarted {{ $value }} times in an hour.

      - alert: PetrelOperatorHalted
        expr: petrel_state{state="halted"} == 1 unless on (instance) petrel_unready{reason=~"no_key_share|retired"}
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The operator cannot finish a round.
          # An annotation and not a label, so that a change of the reason does not restart the alert.
          reason: &reason '{{ range printf "petrel_unready{instance=%q}" $labels.instance | query }}{{ .Labels.reason }}{{ end }}'

      - alert: PetrelRecoveryStalled
        expr: last_over_time(petrel_state{state="recovering"}[3m]) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The operator has not caught up with its peers, or may not vote yet.
          reason: *reason

      - alert: PetrelHandoverMissing
        expr: petrel_awaiting_handover == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The successor network has opened, and refuses all submissions without the proof of its handover.

      - alert: PetrelKeyRotationBlocked
        expr: petrel_key_rotation_blocked == 1
        labels: {severity: warning}
        annotations:
          summary: The last attempt to replace the encryption key has failed because of {{ $labels.blocker }}.

      - alert: PetrelRosterChangeBlocked
        expr: petrel_roster_change_failed == 1
        labels: {severity: warning}
        annotations:
          summary: The proposed roster has failed to generate its key.

      - alert: PetrelKeyOverdue
        expr: petrel_key_age_seconds > 2 * petrel_key_epoch_seconds
        labels: {severity: critical}
        annotations:
          summary: The encryption key has been in use for {{ $value | humanizeDuration }}.

      - alert: PetrelKeyShareMissing
        expr: petrel_key_share_missing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The operator has lost its key share, and counts as down until a new key applies.

      - alert: PetrelKeyShareFilesFailed
        expr: petrel_key_share_files_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The operator cannot copy or erase a key share.

      - alert: PetrelRoundLate
        expr: petrel_unpublished_round_age_seconds > 180
        labels: {severity: critical}
        annotations:
          summary: A round is unpublished {{ $value | humanizeDuration }} after its cutoff.

      - alert: PetrelQuorumAtRisk
        expr: petrel_quorum_margin == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: One more operator failure stops the network.

      - alert: PetrelQuorumLost
        expr: petrel_quorum_margin < 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The operator reaches fewer operators than a quorum.

      - alert: PetrelShufflesNearMinimum
        expr: last_over_time(petrel_last_round_shuffles[1d]) <= petrel_quorum + 1 and last_over_time(petrel_last_round_shuffles[1d]) < petrel_operators
        labels: {severity: warning}
        annotations:
          summary: The last non-empty round had only {{ $value }} shuffles.

      - alert: PetrelMisbehaviourEvidence
        # Evidence is kept for ever, so the alert covers what is less than a day old.
        expr: petrel_evidence > 0 unless petrel_evidence <= max_over_time(petrel_evidence[1d] offset 1d)
        labels: {severity: critical}
        annotations:
          summary: The operator holds new signed evidence of misbehaviour.

      - alert: PetrelTranscriptsUnderReplicated
        expr: petrel_transcripts_under_replicated > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} transcripts have too few copies. Replace no disk."

      - alert: PetrelTranscriptsLost
        # A loss can be permanent, so the alert covers what is less than a day old.
        expr: >-
          petrel_transcripts_missing - petrel_transcripts_backfilling > 0
          unless petrel_transcripts_missing - petrel_transcripts_backfilling
          <= max_over_time((petrel_transcripts_missing - petrel_transcripts_backfilling)[1h:5m] offset 1d)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No reachable operator has {{ $value }} of the transcripts that this one should keep."

      - alert: PetrelBackfillIncomplete
        expr: petrel_transcripts_backfilling > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} transcripts are still being fetched. Replace no other disk."

      - alert: PetrelArchiveUploadsBehind
        # The move of an existing archive takes days, but its backlog shrinks.
        expr: >-
          petrel_archive_pending_uploads >= petrel_archive_pending_uploads offset 30m
          and min_over_time(petrel_archive_pending_uploads[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The bucket is down or too slow: {{ $value }} rounds are waiting."

      - alert: PetrelArchiveCopiesBehind
        expr: >-
          petrel_archive_pending_copies >= petrel_archive_pending_copies offset 30m
          and min_over_time(petrel_archive_pending_copies[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} rounds have only one copy on the workers."

      - alert: PetrelDiskRunningOut
        expr: last_over_time(petrel_disk_remaining_seconds[3m]) < 14 * 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The disk is full in {{ $value | humanizeDuration }}.

      - alert: PetrelDiskAlmostFull
        expr: petrel_disk_free_bytes < 5e9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk has {{ $value | humanize }}B free.

      - alert: PetrelPeerSuspected
        expr: last_over_time(petrel_peer_suspected[3m]) == 1 or last_over_time(petrel_peer_ready[3m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Peer {{ $labels.peer }} is silent, poorly connected or not ready.

      - alert: PetrelShufflesSkipped
        # PetrelPeerSuspected covers a peer that is down.
        expr: increase(petrel_skipped_shuffles_total[1h]) >= 5 unless last_over_time(petrel_peer_ready[3m]) == 0 unless last_over_time(petrel_peer_suspected[3m]) == 1
        labels: {severity: warning}
        annotations:
          summary: Rounds keep leaving out the shuffle of operator {{ $labels.peer }}.

      - alert: PetrelWorkerInactive
        expr: last_over_time(petrel_inactive_workers[3m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers of the pool take no part in rounds."

      - alert: PetrelSealDelayed
        expr: increase(petrel_delayed_seals_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Peer {{ $labels.peer }} delayed a round by naming a batch that it did not supply.

      - alert: PetrelClockOffset
        expr: abs(quantile without (peer) (0.5, last_over_time(petrel_peer_clock_offset_seconds[3m]))) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The local clock is {{ $value | humanizeDuration }} from the median of the peers.

      - alert: PetrelDuplicateProcess
        expr: increase(petrel_peer_twin_refusals_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Two processes use the identity key of peer {{ $labels.peer }}.

      - alert: PetrelCertificateExpiring
        expr: petrel_tls_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: The HTTPS certificate expires in {{ $value | humanizeDuration }}.
