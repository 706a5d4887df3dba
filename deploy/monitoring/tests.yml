# For `promtool test rules`. In each case the alert must fire for "sick", and not for "well".
# A value stands for a minute.

rule_files: [alerts.yml]

tests:
  - name: LedgerlineReplicaDown
    interval: 1m
    input_series:
      - { series: 'up{instance="sick", job="ledgerline-replica"}', values: 0x3 }
      - { series: 'up{instance="well", job="ledgerline-replica"}', values: 1 1 0 0 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineReplicaDown", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineReplicaNotServing
    interval: 1m
    input_series:
      - { series: 'ledgerline_phase{instance="sick", phase="serving"}', values: 0x11 }
      - { series: 'ledgerline_phase{instance="well", phase="serving"}', values: 1x5 0x5 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineReplicaNotServing", alertstate="firing"})
        eval_time: 11m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineReplicaStuck
    interval: 1m
    input_series:
      - { series: 'ledgerline_sample_age_seconds{instance="sick"}', values: 60+60x2 }
      - { series: 'ledgerline_sample_age_seconds{instance="well"}', values: 0.2x2 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineReplicaStuck", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineDiskFilling
    interval: 1m
    input_series:
      - { series: 'ledgerline_room_bytes{instance="sick"}', values: 9000-10x10 }
      - { series: 'ledgerline_room_bytes{instance="well"}', values: 9000-1x10 }
      - { series: 'ledgerline_store_bytes{instance="sick"}', values: 1000x10 }
      - { series: 'ledgerline_store_bytes{instance="well"}', values: 1000x10 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineDiskFilling", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineDiskFullSoon
    interval: 1m
    input_series:
      - { series: 'ledgerline_room_bytes{instance="sick"}', values: 9000x59 9000-100x10 }
      - { series: 'ledgerline_room_bytes{instance="well"}', values: 9000x59 9000-50x10 }
      - { series: 'ledgerline_room_bytes{instance="merging"}', values: 9000x59 9000-100x10 }
      - { series: 'ledgerline_room_bytes{instance="gaining"}', values: 9000x59 9000+100x10 }
      - { series: 'ledgerline_seal_lag_seconds{instance="sick"}', values: 3x59 3+60x10 }
      - { series: 'ledgerline_seal_lag_seconds{instance="well"}', values: 3x59 3+60x10 }
      - { series: 'ledgerline_seal_lag_seconds{instance="merging"}', values: 3x70 }
      - { series: 'ledgerline_seal_lag_seconds{instance="gaining"}', values: 600x70 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineDiskFullSoon", alertstate="firing"})
        eval_time: 68m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineDiskFull
    interval: 1m
    input_series:
      - { series: 'ledgerline_room_bytes{instance="sick"}', values: 9 5 0 }
      - { series: 'ledgerline_room_bytes{instance="well"}', values: 9 5 1 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineDiskFull", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineDiskSlow
    interval: 1m
    input_series:
      - { series: 'ledgerline_sync_seconds_bucket{instance="sick", le="0.05"}', values: 0+90x15 }
      - { series: 'ledgerline_sync_seconds_bucket{instance="well", le="0.05"}', values: 0+100x15 }
      - { series: 'ledgerline_sync_seconds_bucket{instance="sick", le="0.8"}', values: 0+100x15 }
      - { series: 'ledgerline_sync_seconds_bucket{instance="well", le="0.8"}', values: 0+100x15 }
      - { series: 'ledgerline_sync_seconds_bucket{instance="sick", le="+Inf"}', values: 0+100x15 }
      - { series: 'ledgerline_sync_seconds_bucket{instance="well", le="+Inf"}', values: 0+100x15 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineDiskSlow", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineReplicaSealsStopped
    interval: 1m
    input_series:
      - { series: 'ledgerline_seal_lag_seconds{instance="sick"}', values: 60+60x2 }
      - { series: 'ledgerline_seal_lag_seconds{instance="well"}', values: 900x2 }
      - { series: 'ledgerline_phase{instance="sick", phase="serving"}', values: 1x2 }
      - { series: 'ledgerline_phase{instance="well", phase="serving"}', values: 0x2 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineReplicaSealsStopped", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineReplicaHoldsEvidence
    interval: 1m
    input_series:
      - { series: 'ledgerline_contradictions{instance="sick"}', values: 0 1 }
      - { series: 'ledgerline_contradictions{instance="well"}', values: 0 0 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineReplicaHoldsEvidence", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineSeatKeepsRestarting
    interval: 1m
    input_series:
      - { series: 'ledgerline_peer_starts_total{instance="sick", seat="3"}', values: 1+2x10 }
      - { series: 'ledgerline_peer_starts_total{instance="well", seat="3"}', values: 1 2 3 3 1 1 2 2 2 2 2 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineSeatKeepsRestarting", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineDataDisputed
    interval: 1m
    input_series:
      - { series: 'ledgerline_events_total{instance="sick", event="page_disputed"}', values: 0 0 1 }
      - { series: 'ledgerline_events_total{instance="well", event="page_disputed"}', values: 3 3 0 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineDataDisputed", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineReadLogLosingLines
    interval: 1m
    input_series:
      - { series: 'ledgerline_read_log_lost_total{instance="sick"}', values: 0 0 1 }
      - { series: 'ledgerline_read_log_lost_total{instance="well"}', values: 3x2 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineReadLogLosingLines", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineGatewayDown
    interval: 1m
    input_series:
      - { series: 'up{instance="sick", job="ledgerline-gateway"}', values: 0x3 }
      - { series: 'up{instance="well", job="ledgerline-gateway"}', values: 1 1 0 0 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineGatewayDown", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineShardDegraded
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_shard_serving{shard="sick"}', values: 5x16 }
      - { series: 'ledgerline_gateway_shard_serving{shard="well"}', values: 6x10 5x5 }
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="LedgerlineShardDegraded", alertstate="firing"})
        eval_time: 16m
        exp_samples: [{ labels: '{shard="sick"}', value: 1 }]

  - name: LedgerlineShardAtRisk
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_shard_serving{shard="sick"}', values: 4x2 }
      - { series: 'ledgerline_gateway_shard_serving{shard="well"}', values: 5x2 }
      - { series: 'ledgerline_gateway_shard_serving{shard="well", instance="cut off"}', values: 0x2 }
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="LedgerlineShardAtRisk", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{shard="sick"}', value: 1 }]

  - name: LedgerlineShardSealsStopped
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_shard_seal_lag_seconds{shard="sick"}', values: 60+60x2 }
      - { series: 'ledgerline_gateway_shard_seal_lag_seconds{shard="well"}', values: 3x2 }
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="LedgerlineShardSealsStopped", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{shard="sick"}', value: 1 }]

  - name: LedgerlineShardHasLiar
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_shard_liars{shard="sick"}', values: 0 1 }
      - { series: 'ledgerline_gateway_shard_liars{shard="well"}', values: 0 0 }
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="LedgerlineShardHasLiar", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{shard="sick"}', value: 1 }]

  - name: LedgerlineOutcomesUnknown
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_requests_total{instance="sick", result="unknown"}', values: _x18 1 1 1 }
      - { series: 'ledgerline_gateway_requests_total{instance="well", result="unknown"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineOutcomesUnknown", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineOutcomesUnknown
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_requests_total{instance="sick", result="unknown"}', values: 1x18 2 2 }
      - { series: 'ledgerline_gateway_requests_total{instance="well", result="unknown"}', values: 1 2x19 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineOutcomesUnknown", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineGatewayUnavailable
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_requests_total{instance="sick", route="/harbor/pay", result="unavailable"}', values: 0+10x10 }
      - { series: 'ledgerline_gateway_requests_total{instance="well", route="/harbor/pay", result="unavailable"}', values: 0+1x10 }
      - { series: 'ledgerline_gateway_requests_total{instance="sick", route="/harbor/pay", result="ok"}', values: 0+90x10 }
      - { series: 'ledgerline_gateway_requests_total{instance="well", route="/harbor/pay", result="ok"}', values: 0+99x10 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineGatewayUnavailable", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineTokensRefused
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_requests_total{instance="sick", result="unauthorized"}', values: 0+120x15 }
      - { series: 'ledgerline_gateway_requests_total{instance="well", result="unauthorized"}', values: 0+5x15 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineTokensRefused", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineIssuerOutOfReach
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_issuer_keys_age_seconds{instance="sick"}', values: 1900x1 }
      - { series: 'ledgerline_gateway_issuer_keys_age_seconds{instance="well"}', values: 290x1 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineIssuerOutOfReach", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]

  - name: LedgerlineAccessLogFailing
    interval: 1m
    input_series:
      - { series: 'ledgerline_gateway_access_log_lost_total{instance="sick"}', values: 0 0 1 }
      - { series: 'ledgerline_gateway_access_log_lost_total{instance="well"}', values: 3x2 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LedgerlineAccessLogFailing", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{instance="sick"}', value: 1 }]
