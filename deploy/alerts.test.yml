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
