# Prometheus alert rules. Scrape every node's monitor port under the job `superbuilder`.
# docs/operating/monitor.md says what to do about each. The bounds suit slots of one second.
# No range is shorter than three minutes, so that each holds two samples at the default scrape interval of one minute.
groups:
  - name: superbuilder
    rules:
      - alert: GroupHasNoLeader
        expr: max by (group) (superbuilder_leading) == 0 and max by (group) (superbuilder_voters)
        for: 5s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.group }} has no leader, and does nothing" }

      # A group whose replicas are all down has no series of its own.
      - alert: GatewaysHearNoLeader
        expr: min(superbuilder_leaderless_groups) > 0
        for: 5s
        labels: { severity: page }
        annotations: { summary: "Some group is out of every gateway's reach" }

      # This waits for two scrapes, since a Prometheus that has just started has no series either.
      - alert: NoGatewayRuns
        expr: absent(superbuilder_leaderless_groups)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No gateway answers" }

      - alert: DataMayBeLost
        expr: max by (group) (superbuilder_stopped_for_loss) == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.group }} has stopped, because acknowledged data may be gone" }

      # A network that has no archives at all raises this for every group.
      - alert: GroupIsUnprotected
        expr: max by (group) (superbuilder_protected and superbuilder_leading == 1) == 0
        for: 10s
        labels: { severity: page }
        annotations: { summary: "The log of {{ $labels.group }} does not reach a majority of its archives" }

      - alert: ArchivesHaveNoSpare
        expr: max by (group) (superbuilder_archive_silent_peers + 1 - superbuilder_archive_serving) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "An archive of {{ $labels.group }} is out, and one more would stop bundles" }

      - alert: ArchiveRunsOutOfRoom
        expr: superbuilder_disk_days_left < 7 and superbuilder_archive_bytes
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.node }} is full within a week" }

      - alert: LedgerMissesSlots
        expr: max by (group) (irate(superbuilder_height[3m])) < 0.8 and max by (group) (max_over_time(superbuilder_keys_stored[1h]))
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.group }} seals fewer than one block a slot" }

      - alert: LinkStaysOpen
        expr: superbuilder_oldest_open_link_ms > 5000 and superbuilder_leading == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.group }} has had a link open for {{ $value }} ms" }

      - alert: BadCertificate
        expr: increase(superbuilder_points_total{point="bad_certificate"}[5m]) > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.group }} has refused a certificate" }

      - alert: ReplicaHasDiverged
        expr: superbuilder_diverged == 1
        labels: { severity: page }
        annotations: { summary: "The state of {{ $labels.node }} differs from its group's, so it has stopped" }

      - alert: ReplicasDisagree
        expr: superbuilder_disputed_by > 0
        for: 5s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.group }} has no majority with the same state" }

      # A backlog grows only until its first bundles expire.
      - alert: BundlesWaitForALedger
        expr: >-
          min_over_time(superbuilder_backlog[3m]) > 1000 and deriv(superbuilder_backlog[3m]) > 50
          or min_over_time(superbuilder_backlog[1m]) > 100 and on () sum(rate(superbuilder_failures_total{reason="expired"}[1m])) > 1
        labels: { severity: page }
        annotations: { summary: "Bundles for {{ $labels.ledger }} pile up in {{ $labels.group }}" }

      - alert: Overloaded
        expr: irate(superbuilder_bundles_overloaded_total[3m]) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} tells clients to come back later" }

      - alert: GroupHasNoSpareReplica
        expr: superbuilder_good_voters <= floor(superbuilder_voters / 2) + 1 and superbuilder_leading == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "One more failure stops {{ $labels.group }}" }

      - alert: NodeDown
        expr: up{job="superbuilder"} == 0 or superbuilder_health == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is down" }

      # Whatever `/healthz` reports, also if no other rule knows of it.
      - alert: NodeIsDegraded
        expr: superbuilder_health == 1
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} needs attention, and its /healthz says why" }

      - alert: DiskFillsUp
        expr: predict_linear(superbuilder_disk_free_bytes[30m], 6 * 3600) < 0 or superbuilder_disk_free_bytes < 2 ^ 30
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.node }} is full within six hours" }

      - alert: HistoryStoreFails
        expr: max by (group) (superbuilder_history_store_fails) > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.group }} cannot move or serve old history" }

      - alert: StateNearItsCap
        expr: superbuilder_state_bytes / superbuilder_state_cap_bytes >= 0.8
        labels: { severity: page }
        annotations: { summary: "The state of {{ $labels.group }} is at {{ $value | humanizePercentage }} of its cap" }

      - alert: ReferencesNearTheirCap
        expr: superbuilder_reference_bytes / superbuilder_state_cap_bytes >= 0.8
        labels: { severity: page }
        annotations: { summary: "The references on {{ $labels.group }} are at {{ $value | humanizePercentage }} of its cap" }

      - alert: DiskHangs
        expr: superbuilder_disk_since_sync_ms >= 4000
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.node }} saves nothing" }

      - alert: PublicCertificateExpires
        expr: superbuilder_public_certificate_needs_renewal == 1
        labels: { severity: page }
        annotations: { summary: "The public certificate of {{ $labels.node }} is not valid, or soon will not be" }

      - alert: DiskIsSlow
        expr: histogram_quantile(0.99, rate(superbuilder_fsync_ms_bucket[5m])) > 50
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The fsyncs of {{ $labels.node }} take {{ $value }} ms" }

      - alert: DamageFound
        expr: superbuilder_points_total{point="damage_found"} > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} has found its files damaged" }

      - alert: ClockIsOff
        expr: abs(superbuilder_group_ahead_of_wall_ms) > 100
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.node }} is {{ $value }} ms from its group's time" }

      - alert: LeadersKeepChanging
        expr: max by (group) (delta(superbuilder_term[10m])) > 5
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.group }} keeps electing leaders" }

      - alert: NodeMissedAChange
        expr: superbuilder_network_revision < scalar(max(superbuilder_network_revision))
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} runs on an old network file" }

      - alert: PoliciesDiffer
        expr: max by (group) (superbuilder_policy_checksum) != min by (group) (superbuilder_policy_checksum)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The replicas of {{ $labels.group }} have different policies" }

      - alert: NodeIsTurnedAway
        expr: increase(superbuilder_refused_connections_total[5m]) > 10
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} and a peer do not accept each other" }

      - alert: ClientsAreTurnedAway
        expr: increase(superbuilder_client_faults_total{cause=~"full|address_full|cannot_accept"}[5m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} turns clients away: {{ $labels.cause }}" }
