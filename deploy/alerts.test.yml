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
            exp_annotations: { summary: "Some group is out of every gateway's reach, or no gateway runs" }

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
