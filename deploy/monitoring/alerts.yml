# What each alert means, and what to do, is in docs/operate/alerts.md. tests.yml has a case for each.

groups:
  - name: ledgerline-replica
    rules:
      - alert: LedgerlineReplicaDown
        expr: up{job="ledgerline-replica"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-replica-is-down

      - alert: LedgerlineReplicaNotServing
        expr: ledgerline_phase{phase="serving"} == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is running but not serving"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-replica-is-not-serving

      - alert: LedgerlineReplicaStuck
        expr: ledgerline_sample_age_seconds > 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has stopped ticking"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-replica-is-stuck-or-slow

      - alert: LedgerlineDiskSlow
        expr: histogram_quantile(0.99, rate(ledgerline_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Syncs of the vote log take over 100 ms at {{ $labels.instance }}"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-replica-is-stuck-or-slow

      - alert: LedgerlineDiskFilling
        expr: ledgerline_room_bytes < ledgerline_store_bytes / 4 or predict_linear(ledgerline_room_bytes[1h], 86400) < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-disk-is-filling

      # While seals are held up, room goes seven times as fast as usual, so the last hour says little.
      - alert: LedgerlineDiskFullSoon
        expr: ledgerline_room_bytes / (-60 * deriv(ledgerline_room_bytes[5m]) > 0) < 90 and ledgerline_room_bytes > 0 and ledgerline_seal_lag_seconds > 30
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} will refuse new data in {{ $value | printf "%.0f" }} minutes, unless its seals resume'
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-disk-is-filling

      - alert: LedgerlineDiskFull
        expr: min_over_time(ledgerline_room_bytes[2m]) == 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses new data, since its disk is full"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-disk-is-filling

      - alert: LedgerlineReplicaSealsStopped
        expr: ledgerline_seal_lag_seconds > 30 and ignoring (phase) ledgerline_phase{phase="serving"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has applied no seal for over 30 s"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#seals-have-stopped

      - alert: LedgerlineReplicaHoldsEvidence
        expr: ledgerline_contradictions > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds proof that a replica has lied"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-replica-has-lied

      - alert: LedgerlineSeatKeepsRestarting
        expr: increase(ledgerline_peer_starts_total[30m]) > 10
        labels: { severity: warning }
        annotations:
          summary: "The replica in seat {{ $labels.seat }} keeps starting again, says {{ $labels.instance }}"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-seat-keeps-restarting

      - alert: LedgerlineDataDisputed
        expr: increase(ledgerline_events_total{event="page_disputed"}[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A replica's data differs from that of its peers, says {{ $labels.instance }}"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#data-is-disputed

      - alert: LedgerlineReadLogLosingLines
        expr: increase(ledgerline_read_log_lost_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is answering reads that it cannot log"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-log-is-losing-lines

  - name: ledgerline-gateway
    rules:
      - alert: LedgerlineGatewayDown
        expr: up{job="ledgerline-gateway"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses our token"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-gateway-is-down

      - alert: LedgerlineShardDegraded
        expr: max by (shard) (ledgerline_gateway_shard_serving) == 5
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} is without one of its replicas"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-shard-is-short-of-replicas

      - alert: LedgerlineShardAtRisk
        expr: max by (shard) (ledgerline_gateway_shard_serving) <= 4
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has four replicas or fewer"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-shard-is-short-of-replicas

      - alert: LedgerlineShardSealsStopped
        expr: min by (shard) (ledgerline_gateway_shard_seal_lag_seconds) > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has sealed nothing for over 30 s"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#seals-have-stopped

      - alert: LedgerlineShardHasLiar
        expr: max by (shard) (ledgerline_gateway_shard_liars) > 0
        labels: { severity: critical }
        annotations:
          summary: "A replica of shard {{ $labels.shard }} is proved to have lied"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-replica-has-lied

      # A series begins with its first request, which `increase` does not see.
      - alert: LedgerlineOutcomesUnknown
        expr: |
          sum by (instance) (
            increase(ledgerline_gateway_requests_total{result="unknown"}[10m]) > 0
            or ledgerline_gateway_requests_total{result="unknown"} unless ledgerline_gateway_requests_total offset 10m
          ) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} could not tell callers whether they were saved"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#outcomes-are-unknown

      - alert: LedgerlineGatewayUnavailable
        expr: |
          sum by (instance) (rate(ledgerline_gateway_requests_total{result="unavailable", route!="/readyz"}[5m]))
            / sum by (instance) (rate(ledgerline_gateway_requests_total{route=~"/(v1|harbor|fhir).*"}[5m])) > 0.05
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is turning away over 5% of requests"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#requests-are-turned-away

      - alert: LedgerlineTokensRefused
        expr: sum by (instance) (rate(ledgerline_gateway_requests_total{result=~"unauthorized|out-of-scope"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is refusing more than one token a second"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#tokens-are-refused

      - alert: LedgerlineIssuerOutOfReach
        expr: ledgerline_gateway_issuer_keys_age_seconds > 1800
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not fetched the issuer's keys for 30 minutes"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#the-issuer-is-out-of-reach

      - alert: LedgerlineAccessLogFailing
        expr: increase(ledgerline_gateway_access_log_lost_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its access log, so it serves no one"
          runbook_url: file:///usr/share/ledgerline/docs/operate/alerts.md#a-log-is-losing-lines
