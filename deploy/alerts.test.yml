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
