# Alert rules for Prometheus. docs/operations.md says what to do about each, and how to load them.
# They expect every node of one service in the job "coref". Figures of the whole cluster come from
# each of its voters, so those rules combine them into one alert.
groups:
  - name: coref
    rules:
      - alert: CorefNodeDown
        expr: up{job="coref"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: CorefServiceDown
        expr: (sum by (job) (coref_ready) or 0 * count by (job) (up{job="coref"})) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No node can answer queries."}

      - alert: CorefNodeNotReady
        expr: coref_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs, and cannot answer queries."}

      - alert: CorefIngestImpossible
        expr: max by (job) (coref_cluster_writable_bookies) < 3
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Fewer than three bookies can write, so ingest is refused."}

      - alert: CorefBookieDown
        expr: min by (job) (coref_cluster_nodes_up - coref_cluster_writable_bookies) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Some nodes are up, and their bookies are down or full."}

      - alert: CorefCopiesMissing
        expr: min by (job) (coref_cluster_missing_copies + coref_cluster_refilling_bookies) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Some data has fewer copies than it should."}

      - alert: CorefDataLost
        expr: max by (job) (coref_lost_ledgers{kind!="derived"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No copy of some data can be read, and epochs wait."}

      - alert: CorefVoterMissing
        expr: max by (job) (coref_cluster_voters) < clamp_max(count by (job) (up{job="coref"}), 5)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "ZooKeeper has only {{ $value }} voters."}

      - alert: CorefHealthUnknown
        expr: max by (job) (max_over_time(coref_cluster_voters[1d])) unless max by (job) (coref_cluster_voters)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No voter reports the cluster's health, so the alerts on it are blind."}

      - alert: CorefNoDistributor
        expr: max by (job) (coref_cluster_executors) == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "No distributor with executors is running, so nothing new is resolved."}

      # An attempt that runs without a further failure needs no help, however long it takes.
      - alert: CorefEpochsFailing
        expr: >-
          max by (job) (coref_epoch_failures) > 0 unless
          (max by (job) (coref_epoch_retry_running) > 0 and changes(max by (job) (coref_epoch_failures)[4m:30s]) == 0)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The next epoch has failed {{ $value }} times."}

      # Over some minutes, since each new distributor starts with a clean slate.
      - alert: CorefNothingMoves
        expr: max by (job) (max_over_time(coref_epoch_stalled[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Work waits for an epoch, and nothing moves."}

      - alert: CorefMentionsWaiting
        expr: max by (job) (coref_oldest_waiting_seconds) > 1800
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "An acknowledged mention has waited for over half an hour."}

      - alert: CorefEpochStalled
        expr: max by (job) (coref_cluster_epoch_mentions) > 0 and max by (job) (changes(coref_epoch[5m])) == 0
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "An epoch has been under way for half an hour."}

      - alert: CorefDiskFilling
        # Ingest stops while a rebuild still fits. The capacity counts 8 KiB for each mention.
        expr: >-
          coref_disk_free_bytes / coref_disk_size_bytes < 0.2
          or (coref_disk_capacity_mentions > 0) * 8192 / coref_disk_size_bytes < 0.08
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is running out of disk for new mentions."}

      - alert: CorefDiskFull
        expr: coref_disk_capacity_mentions == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no room for more mentions."}

      - alert: CorefRequestsRefused
        expr: sum by (job, instance) (rate(coref_request_seconds_count{status="503"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps answering 503."}

      # The first error creates its series, and so increase() would miss it.
      - alert: CorefInternalErrors
        expr: >-
          coref_request_seconds_count{status="500"}
          unless coref_request_seconds_count{status="500"} == coref_request_seconds_count{status="500"} offset 15m
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A request at {{ $labels.instance }} has met a bug in coref."}

      - alert: CorefStatusWarns
        expr: max by (job) (coref_cluster_warnings) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Copies are not spread over the zones, a shard server stays down, or a voter's certificate expires soon."}

      - alert: CorefPurgeBlocked
        expr: min by (job) (coref_purge_waiting_nodes) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Erased mentions may still be on the disks of {{ $value }} nodes."}

      - alert: CorefPurgeFailing
        expr: min by (job) (coref_purge_failures) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A purge cannot go on, so erased mentions may outlast their deadline."}

      - alert: CorefBackupOld
        expr: min by (job) (coref_backup_overdue_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A backup has been due for {{ $value | humanizeDuration }}."}

      - alert: CorefBackupFailing
        expr: min by (job) (coref_backup_failing_targets) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} targets of backups cannot be brought up to date."}

      - alert: CorefBackupHoldsErased
        expr: min by (job) (coref_backup_targets_before_purge) > 0 and min by (job) (coref_backup_failing_targets) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A backup from before the last purge is not replaced, so erased mentions may outlast their deadline."}

      - alert: CorefMentionsQuarantined
        expr: max by (job) (coref_quarantined_mentions) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} mentions are left alone, since epochs failed on them."}
