# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: every replica of a group is down
    interval: 5s
    input_series:
      - { series: 'superbuilder_leading{group="payments-0",node="payments-0/0"}', values: 1 1 stale }
      - { series: 'superbuilder_leaderless_groups{group="gateway",node="gateway/0"}', values: 0 0 1x10 }
    alert_rule_test:
      - { eval_time: 5s, alertname: GatewaysHearNoLeader, exp_alerts: [] }
      - eval_time: 30s
        alertname: GatewaysHearNoLeader
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Some group is out of every gateway's reach" }

  - name: the first scrape of a gateway comes late, and later no gateway runs
    interval: 5s
    input_series:
      - { series: 'superbuilder_leaderless_groups{group="gateway",node="gateway/0"}', values: _x4 0x4 stale }
    alert_rule_test:
      - { eval_time: 15s, alertname: GatewaysHearNoLeader, exp_alerts: [] }
      - { eval_time: 15s, alertname: NoGatewayRuns, exp_alerts: [] }
      - eval_time: 80s
        alertname: NoGatewayRuns
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No gateway answers" }

  - name: a level backlog is trouble only while bundles expire
    interval: 15s
    input_series:
      - { series: 'superbuilder_backlog{group="builder-0",ledger="ticketing-0"}', values: 3600x40 }
      - { series: 'superbuilder_failures_total{node="gateway/0",reason="expired"}', values: 0x20 900+900x19 }
    alert_rule_test:
      - { eval_time: 4m, alertname: BundlesWaitForALedger, exp_alerts: [] }
      - eval_time: 10m
        alertname: BundlesWaitForALedger
        exp_alerts:
          - exp_labels: { severity: page, group: builder-0, ledger: ticketing-0 }
            exp_annotations: { summary: "Bundles for ticketing-0 pile up in builder-0" }

  - name: a group of two voters has no spare, and one of three has
    interval: 1m
    input_series:
      - { series: 'superbuilder_leading{group="payments-0"}', values: 1x5 }
      - { series: 'superbuilder_voters{group="payments-0"}', values: 2x5 }
      - { series: 'superbuilder_good_voters{group="payments-0"}', values: 2x5 }
      - { series: 'superbuilder_leading{group="payments-1"}', values: 1x5 }
      - { series: 'superbuilder_voters{group="payments-1"}', values: 3x5 }
      - { series: 'superbuilder_good_voters{group="payments-1"}', values: 3x5 }
    alert_rule_test:
      - eval_time: 3m
        alertname: GroupHasNoSpareReplica
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "One more failure stops payments-0" }

  - name: alerts on rates fire at the default scrape interval
    interval: 1m
    input_series:
      - { series: 'superbuilder_height{group="payments-0"}', values: 0 60 120x6 }
      - { series: 'superbuilder_height{group="payments-1"}', values: 0+60x8 }
      - { series: 'superbuilder_keys_stored{group="payments-0"}', values: 9x8 }
      - { series: 'superbuilder_keys_stored{group="payments-1"}', values: 9x8 }
      - { series: 'superbuilder_backlog{group="builder-0",ledger="payments-0"}', values: 0+6000x8 }
      - { series: 'superbuilder_bundles_overloaded_total{node="gateway/0"}', values: 0+100x8 }
      - { series: 'superbuilder_bundles_overloaded_total{node="gateway/1"}', values: 0x4 1x3 }
    alert_rule_test:
      - eval_time: 6m30s
        alertname: LedgerMissesSlots
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "payments-0 seals fewer than one block a slot" }
      - eval_time: 6m30s
        alertname: BundlesWaitForALedger
        exp_alerts:
          - exp_labels: { severity: page, group: builder-0, ledger: payments-0 }
            exp_annotations: { summary: "Bundles for payments-0 pile up in builder-0" }
      - eval_time: 6m30s
        alertname: Overloaded
        exp_alerts:
          - exp_labels: { severity: page, node: gateway/0 }
            exp_annotations: { summary: "gateway/0 tells clients to come back later" }

  - name: only a group of replicas needs a leader
    interval: 5s
    input_series:
      - { series: 'superbuilder_leading{group="payments-0"}', values: 0x10 }
      - { series: 'superbuilder_voters{group="payments-0"}', values: 0x10 }
      - { series: 'superbuilder_leading{group="archive-0"}', values: 0x10 }
      - { series: 'superbuilder_leading{group="gateway"}', values: 0x10 }
    alert_rule_test:
      - eval_time: 30s
        alertname: GroupHasNoLeader
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "payments-0 has no leader, and does nothing" }

  - name: the leader says whether a group is protected
    interval: 5s
    input_series:
      - { series: 'superbuilder_leading{group="payments-0",node="payments-0/0"}', values: 1x10 }
      - { series: 'superbuilder_protected{group="payments-0",node="payments-0/0"}', values: 1x4 0x6 }
      - { series: 'superbuilder_leading{group="payments-0",node="payments-0/1"}', values: 0x10 }
      - { series: 'superbuilder_protected{group="payments-0",node="payments-0/1"}', values: 0x4 1x6 }
    alert_rule_test:
      - { eval_time: 20s, alertname: GroupIsUnprotected, exp_alerts: [] }
      - eval_time: 45s
        alertname: GroupIsUnprotected
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "The log of payments-0 does not reach a majority of its archives" }

  - name: the history store fails
    interval: 1m
    input_series:
      - { series: 'superbuilder_history_store_fails{group="payments-0",node="payments-0/1"}', values: 0x2 1x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: HistoryStoreFails, exp_alerts: [] }
      - eval_time: 10m
        alertname: HistoryStoreFails
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "payments-0 cannot move or serve old history" }

  - name: one archive of a set is silent, and another's disk fills
    interval: 1m
    input_series:
      - { series: 'superbuilder_archive_serving{group="archive-0",node="archive-0/0"}', values: 1x70 }
      - { series: 'superbuilder_archive_silent_peers{group="archive-0",node="archive-0/0"}', values: 0x4 1x65 }
      - { series: 'superbuilder_archive_bytes{group="archive-0",node="archive-0/0"}', values: 9x70 }
      - { series: 'superbuilder_disk_days_left{group="archive-0",node="archive-0/0"}', values: 6x70 }
      - { series: 'superbuilder_disk_days_left{group="gateway",node="gateway/0"}', values: 6x70 }
    alert_rule_test:
      - { eval_time: 4m, alertname: ArchivesHaveNoSpare, exp_alerts: [] }
      - eval_time: 8m
        alertname: ArchivesHaveNoSpare
        exp_alerts:
          - exp_labels: { severity: page, group: archive-0 }
            exp_annotations: { summary: "An archive of archive-0 is out, and one more would stop bundles" }
      - eval_time: 65m
        alertname: ArchiveRunsOutOfRoom
        exp_alerts:
          - exp_labels: { severity: ticket, group: archive-0, node: archive-0/0 }
            exp_annotations: { summary: "The disk of archive-0/0 is full within a week" }

  - name: a node that stays degraded raises an alarm, whatever the cause
    interval: 1m
    input_series:
      - { series: 'superbuilder_health{group="chain",node="chain/0"}', values: 1x5 }
      - { series: 'superbuilder_health{group="chain",node="chain/1"}', values: 2 2 1 2x3 }
    alert_rule_test:
      - eval_time: 4m
        alertname: NodeIsDegraded
        exp_alerts:
          - exp_labels: { severity: ticket, group: chain, node: chain/0 }
            exp_annotations: { summary: "chain/0 needs attention, and its /healthz says why" }

  - name: only replicas of one ledger must have one policy
    interval: 1m
    input_series:
      - { series: 'superbuilder_policy_checksum{group="payments-0",node="payments-0/0"}', values: 7x9 }
      - { series: 'superbuilder_policy_checksum{group="payments-0",node="payments-0/1"}', values: 8x9 }
      - { series: 'superbuilder_policy_checksum{group="payments-1",node="payments-1/0"}', values: 9x9 }
      - { series: 'superbuilder_policy_checksum{group="payments-1",node="payments-1/1"}', values: 9x9 }
    alert_rule_test:
      - eval_time: 6m
        alertname: PoliciesDiffer
        exp_alerts:
          - exp_labels: { severity: ticket, group: payments-0 }
            exp_annotations: { summary: "The replicas of payments-0 have different policies" }

  - name: each trouble of a group raises its alarm for payments-0, and none for the healthy payments-1
    interval: 1m
    input_series:
      - { series: 'superbuilder_stopped_for_loss{group="payments-0"}', values: 1x10 }
      - { series: 'superbuilder_stopped_for_loss{group="payments-1"}', values: 0x10 }
      - { series: 'superbuilder_oldest_open_link_ms{group="payments-0"}', values: 9000x10 }
      - { series: 'superbuilder_oldest_open_link_ms{group="payments-1"}', values: 900x10 }
      - { series: 'superbuilder_leading{group="payments-0"}', values: 1x10 }
      - { series: 'superbuilder_leading{group="payments-1"}', values: 1x10 }
      - { series: 'superbuilder_points_total{group="payments-0",point="bad_certificate"}', values: 0x8 1 1 }
      - { series: 'superbuilder_points_total{group="payments-1",point="bad_certificate"}', values: 1x10 }
      - { series: 'superbuilder_disputed_by{group="payments-0"}', values: 2x10 }
      - { series: 'superbuilder_disputed_by{group="payments-1"}', values: 0x10 }
      - { series: 'superbuilder_state_bytes{group="payments-0"}', values: 90x10 }
      - { series: 'superbuilder_state_bytes{group="payments-1"}', values: 70x10 }
      - { series: 'superbuilder_state_cap_bytes{group="payments-0"}', values: 100x10 }
      - { series: 'superbuilder_state_cap_bytes{group="payments-1"}', values: 100x10 }
      - { series: 'superbuilder_reference_bytes{group="payments-0"}', values: 80x10 }
      - { series: 'superbuilder_reference_bytes{group="payments-1"}', values: 10x10 }
      - { series: 'superbuilder_term{group="payments-0"}', values: 1+1x10 }
      - { series: 'superbuilder_term{group="payments-1"}', values: 1x5 2x4 }
    alert_rule_test:
      - eval_time: 10m
        alertname: DataMayBeLost
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "payments-0 has stopped, because acknowledged data may be gone" }
      - eval_time: 10m
        alertname: LinkStaysOpen
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "payments-0 has had a link open for 9000 ms" }
      - eval_time: 10m
        alertname: BadCertificate
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0, point: bad_certificate }
            exp_annotations: { summary: "payments-0 has refused a certificate" }
      - eval_time: 10m
        alertname: ReplicasDisagree
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "payments-0 has no majority with the same state" }
      - eval_time: 10m
        alertname: StateNearItsCap
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "The state of payments-0 is at 90% of its cap" }
      - eval_time: 10m
        alertname: ReferencesNearTheirCap
        exp_alerts:
          - exp_labels: { severity: page, group: payments-0 }
            exp_annotations: { summary: "The references on payments-0 are at 80% of its cap" }
      - eval_time: 10m
        alertname: LeadersKeepChanging
        exp_alerts:
          - exp_labels: { severity: ticket, group: payments-0 }
            exp_annotations: { summary: "payments-0 keeps electing leaders" }

  - name: each trouble of a node raises its alarm for payments-0/0, and none for the healthy payments-1/0
    interval: 1m
    input_series:
      - { series: 'superbuilder_diverged{node="payments-0/0"}', values: 1x10 }
      - { series: 'superbuilder_diverged{node="payments-1/0"}', values: 0x10 }
      - { series: 'up{job="superbuilder",instance="host-0"}', values: 0x10 }
      - { series: 'up{job="superbuilder",instance="host-1"}', values: 1x9 0 }
      - { series: 'superbuilder_disk_free_bytes{node="payments-0/0"}', values: 90000000000-1000000000x10 }
      - { series: 'superbuilder_disk_free_bytes{node="payments-1/0"}', values: 90000000000-1000000x10 }
      - { series: 'superbuilder_disk_since_sync_ms{node="payments-0/0"}', values: 0+60000x10 }
      - { series: 'superbuilder_disk_since_sync_ms{node="payments-1/0"}', values: 900x10 }
      - { series: 'superbuilder_public_certificate_needs_renewal{node="payments-0/0"}', values: 1x10 }
      - { series: 'superbuilder_public_certificate_needs_renewal{node="payments-1/0"}', values: 0x10 }
      - { series: 'superbuilder_fsync_ms_bucket{node="payments-0/0",le="10"}', values: 0x10 }
      - { series: 'superbuilder_fsync_ms_bucket{node="payments-1/0",le="10"}', values: 0+100x10 }
      - { series: 'superbuilder_fsync_ms_bucket{node="payments-0/0",le="100"}', values: 0x10 }
      - { series: 'superbuilder_fsync_ms_bucket{node="payments-1/0",le="100"}', values: 0+100x10 }
      - { series: 'superbuilder_fsync_ms_bucket{node="payments-0/0",le="+Inf"}', values: 0+100x10 }
      - { series: 'superbuilder_fsync_ms_bucket{node="payments-1/0",le="+Inf"}', values: 0+100x10 }
      - { series: 'superbuilder_points_total{node="payments-0/0",point="damage_found"}', values: 1x10 }
      - { series: 'superbuilder_points_total{node="payments-1/0",point="damage_found"}', values: 0x10 }
      - { series: 'superbuilder_group_ahead_of_wall_ms{node="payments-0/0"}', values: -300x10 }
      - { series: 'superbuilder_group_ahead_of_wall_ms{node="payments-1/0"}', values: 20x10 }
      - { series: 'superbuilder_network_revision{node="payments-0/0"}', values: 3x10 }
      - { series: 'superbuilder_network_revision{node="payments-1/0"}', values: 3x5 4x4 }
      - { series: 'superbuilder_refused_connections_total{node="payments-0/0"}', values: 0+60x10 }
      - { series: 'superbuilder_refused_connections_total{node="payments-1/0"}', values: 0x8 2 2 }
      - { series: 'superbuilder_client_faults_total{node="payments-0/0",cause="full"}', values: 0+5x10 }
      - { series: 'superbuilder_client_faults_total{node="payments-1/0",cause="full"}', values: 5x10 }
    alert_rule_test:
      - eval_time: 10m
        alertname: ReplicaHasDiverged
        exp_alerts:
          - exp_labels: { severity: page, node: payments-0/0 }
            exp_annotations: { summary: "The state of payments-0/0 differs from its group's, so it has stopped" }
      - eval_time: 10m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: { severity: ticket, job: superbuilder, instance: host-0 }
            exp_annotations: { summary: "host-0 is down" }
      - eval_time: 10m
        alertname: DiskFillsUp
        exp_alerts:
          - exp_labels: { severity: page, node: payments-0/0 }
            exp_annotations: { summary: "The disk of payments-0/0 is full within six hours" }
      - eval_time: 10m
        alertname: DiskHangs
        exp_alerts:
          - exp_labels: { severity: ticket, node: payments-0/0 }
            exp_annotations: { summary: "The disk of payments-0/0 saves nothing" }
      - eval_time: 10m
        alertname: PublicCertificateExpires
        exp_alerts:
          - exp_labels: { severity: page, node: payments-0/0 }
            exp_annotations: { summary: "The public certificate of payments-0/0 is not valid, or soon will not be" }
      - eval_time: 10m
        alertname: DiskIsSlow
        exp_alerts:
          - exp_labels: { severity: ticket, node: payments-0/0 }
            exp_annotations: { summary: "The fsyncs of payments-0/0 take 100 ms" }
      - eval_time: 10m
        alertname: DamageFound
        exp_alerts:
          - exp_labels: { severity: ticket, node: payments-0/0, point: damage_found }
            exp_annotations: { summary: "payments-0/0 has found its files damaged" }
      - eval_time: 10m
        alertname: ClockIsOff
        exp_alerts:
          - exp_labels: { severity: ticket, node: payments-0/0 }
            exp_annotations: { summary: "The clock of payments-0/0 is 300 ms from its group's time" }
      - eval_time: 10m
        alertname: NodeMissedAChange
        exp_alerts:
          - exp_labels: { severity: page, node: payments-0/0 }
            exp_annotations: { summary: "payments-0/0 runs on an old network file" }
      - eval_time: 10m
        alertname: NodeIsTurnedAway
        exp_alerts:
          - exp_labels: { severity: ticket, node: payments-0/0 }
            exp_annotations: { summary: "payments-0/0 and a peer do not accept each other" }
      - eval_time: 10m
        alertname: ClientsAreTurnedAway
        exp_alerts:
          - exp_labels: { severity: ticket, node: payments-0/0, cause: full }
            exp_annotations: { summary: "payments-0/0 turns clients away: full" }
