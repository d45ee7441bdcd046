# Run by `make alerts`. Each case lists all the alerts that should fire at its end.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster under load is quiet
    interval: 15s
    input_series:
      - {series: 'up{job="fletch",instance="a"}', values: 1x240}
      - {series: 'fletch_ready{instance="a"}', values: 1x240}
      - {series: 'fletch_shelves{instance="a"}', values: 2x240}
      - {series: 'fletch_planned_shelves{instance="a"}', values: 2x240}
      - {series: 'fletch_short_shelves{instance="a"}', values: 0x240}
      - {series: 'fletch_stopped_groups{instance="a",cause="no_leader"}', values: 0x239 1}
      - {series: 'fletch_unfit{instance="a",reason="starved"}', values: 0x230 1x4 0x5}
      - {series: 'fletch_elections_total{instance="a"}', values: 0x200 1x40}
      - {series: 'fletch_follow_ups_late{instance="a"}', values: 0x230 900x10}
      - {series: 'fletch_follow_ups_failed{instance="a"}', values: 0x240}
      - {series: 'fletch_requests_total{instance="a",kind="get",code="429"}', values: 0+300x240}
      - {series: 'fletch_refusals_total{instance="a",reason="caller",priority="high"}', values: 0+300x240}
      - {series: 'fletch_refusals_total{instance="a",reason="holder",priority="high"}', values: 0x234 9000x5}
      - {series: 'fletch_full{instance="a"}', values: 0x220 1x19}
      - {series: 'fletch_outbox_parcels{instance="a"}', values: 10x232 5000x8}
      - {series: 'fletch_client_connections{instance="a"}', values: 80x240}
      - {series: 'fletch_client_connections_limit{instance="a"}', values: 100x240}
      - {series: 'fletch_clock_offset_seconds{instance="a"}', values: 1x240}
      - {series: 'fletch_certificate_left_seconds{instance="a"}', values: 1728000x240}
      - {series: 'fletch_authority_keepers{instance="a"}', values: 2x240}
      - {series: 'fletch_authority_rotation_seconds{instance="a"}', values: 86400x240}
      - {series: 'fletch_memory_pressure{instance="a"}', values: 0x238 1 0}
      - {series: 'fletch_memory_data_bytes{instance="a"}', values: 50x238 70 60}
      - {series: 'fletch_memory_data_limit_bytes{instance="a"}', values: 100x240}
      - {series: 'fletch_requests_total{instance="a",kind="call",code="200"}', values: 0+6000x240}
      - {series: 'fletch_requests_total{instance="a",kind="call",code="409"}', values: 0+6000x240}
      - {series: 'fletch_requests_total{instance="a",kind="other",code="503"}', values: 0+6000x240}
      - {series: 'fletch_request_seconds_bucket{instance="a",kind="call",le="0.5"}', values: 0+995x240}
      - {series: 'fletch_request_seconds_bucket{instance="a",kind="call",le="1"}', values: 0+1000x240}
      - {series: 'fletch_request_seconds_bucket{instance="a",kind="call",le="+Inf"}', values: 0+1000x240}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 1h, exp_samples: []}

  - name: every trouble has its alert
    interval: 15s
    input_series:
      - {series: 'up{job="fletch",instance="b"}', values: 0x240}
      - {series: 'fletch_ready{instance="a"}', values: 0x240}
      - {series: 'fletch_shelves{instance="a"}', values: 1x240}
      - {series: 'fletch_planned_shelves{instance="a"}', values: 2x240}
      - {series: 'fletch_short_shelves{instance="a"}', values: 1x240}
      - {series: 'fletch_unfit{instance="a",reason="starved"}', values: 1x240}
      - {series: 'fletch_elections_total{instance="a"}', values: 0+1x240}
      - {series: 'fletch_follow_ups_late{instance="a"}', values: 3x240}
      - {series: 'fletch_follow_ups_failed{instance="a"}', values: 1x240}
      - {series: 'fletch_outbox_parcels{instance="a"}', values: 5000x240}
      - {series: 'fletch_client_connections{instance="a"}', values: 95x240}
      - {series: 'fletch_client_connections_limit{instance="a"}', values: 100x240}
      - {series: 'fletch_clock_offset_seconds{instance="a"}', values: -9x240}
      - {series: 'fletch_certificate_left_seconds{instance="a"}', values: 86400x240}
      - {series: 'fletch_authority_keepers{instance="a"}', values: 1x240}
      - {series: 'fletch_authority_rotation_seconds{instance="a"}', values: 700000x240}
      - {series: 'fletch_memory_pressure{instance="a"}', values: 1x238 0 1}
      - {series: 'fletch_memory_data_bytes{instance="a"}', values: 70x240}
      - {series: 'fletch_memory_data_limit_bytes{instance="a"}', values: 100x240}
      - {series: 'fletch_requests_total{instance="a",kind="call",code="200"}', values: 0+1000x240}
      - {series: 'fletch_requests_total{instance="a",kind="call",code="429"}', values: 0+30x240}
      - {series: 'fletch_refusals_total{instance="a",reason="holder",priority="high"}', values: 0+30x240}
      - {series: 'fletch_full{instance="a"}', values: 1x240}
      - {series: 'fletch_issuer_fetches_total{instance="a",result="failed"}', values: 0+1x240}
      - {series: 'fletch_requests_total{instance="a",kind="call",code="504"}', values: 0+20x240}
      - {series: 'fletch_request_seconds_bucket{instance="a",kind="call",le="0.5"}', values: 0+980x240}
      - {series: 'fletch_request_seconds_bucket{instance="a",kind="call",le="1"}', values: 0+1000x240}
      - {series: 'fletch_request_seconds_bucket{instance="a",kind="call",le="+Inf"}', values: 0+1000x240}
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="FletchShelfWithoutHolder"}', value: 1}
          - {labels: '{alertname="FletchRequestsFailing"}', value: 1}
          - {labels: '{alertname="FletchShelfShortOfReplicas"}', value: 1}
          - {labels: '{alertname="FletchMemoryFull"}', value: 1}
          - {labels: '{alertname="FletchMemoryFilling"}', value: 1}
          - {labels: '{alertname="FletchProxyDown"}', value: 1}
          - {labels: '{alertname="FletchProxyNotReady"}', value: 1}
          - {labels: '{alertname="FletchSlowWrites"}', value: 1}
          - {labels: '{alertname="FletchOverloaded"}', value: 1}
          - {labels: '{alertname="FletchHighPriorityRefused"}', value: 1}
          - {labels: '{alertname="FletchProxyFull"}', value: 1}
          - {labels: '{alertname="FletchElectionsRecur"}', value: 1}
          - {labels: '{alertname="FletchProxyUnfit"}', value: 1}
          - {labels: '{alertname="FletchParcelsStuck"}', value: 1}
          - {labels: '{alertname="FletchFollowUpsFailed"}', value: 1}
          - {labels: '{alertname="FletchFollowUpsLate"}', value: 1}
          - {labels: '{alertname="FletchIssuerUnreachable"}', value: 1}
          - {labels: '{alertname="FletchConnectionsNearLimit"}', value: 1}
          - {labels: '{alertname="FletchCertificateExpiring"}', value: 1}
          - {labels: '{alertname="FletchFewKeepers"}', value: 1}
          - {labels: '{alertname="FletchRotationUnfinished"}', value: 1}
          - {labels: '{alertname="FletchClockAdrift"}', value: 1}

  - name: refusing lower priorities wakes nobody
    interval: 30s
    input_series:
      - {series: 'fletch_shelves{instance="a"}', values: 2x20}
      - {series: 'fletch_planned_shelves{instance="a"}', values: 2x20}
      - {series: 'fletch_refusals_total{instance="a",reason="door",priority="low"}', values: 0+9000x20}
      - {series: 'fletch_refusals_total{instance="a",reason="door",priority="normal"}', values: 0+900x20}
      - {series: 'fletch_refusals_total{instance="a",reason="door",priority="high"}', values: 0x20}
    promql_expr_test:
      - expr: sum by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="FletchOverloaded",severity="ticket"}', value: 1}

  - name: diverted clients wake nobody, and hide no failures
    interval: 30s
    input_series:
      - {series: 'fletch_shelves{instance="a"}', values: 2x40}
      - {series: 'fletch_planned_shelves{instance="a"}', values: 2x40}
      - {series: 'fletch_requests_total{instance="a",kind="call",code="503"}', values: 0+9000x40}
      - {series: 'fletch_refusals_total{instance="a",reason="diverted",priority="high"}', values: 0+9000x40}
      - {series: 'fletch_requests_total{instance="b",kind="call",code="200"}', values: 0+9000x40}
      - {series: 'fletch_requests_total{instance="b",kind="call",code="504"}', values: 0x20 0+120x19}
    promql_expr_test:
      - expr: sum by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="FletchOverloaded",severity="ticket"}', value: 1}
      - expr: sum by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="FletchRequestsFailing"}', value: 1}

  - name: a cluster that is down altogether pages
    interval: 1m
    input_series:
      - {series: 'up{job="fletch",instance="a"}', values: 1 1 0x10}
      - {series: 'fletch_shelves{instance="a"}', values: 2 2 stale}
      - {series: 'fletch_planned_shelves{instance="a"}', values: 2 2 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="FletchShelfWithoutHolder"}', value: 1}

  - name: a procedure's errors page, and its rejections and a few bad arguments do not
    interval: 30s
    input_series:
      - {series: 'fletch_shelves{instance="a"}', values: 2x20}
      - {series: 'fletch_planned_shelves{instance="a"}', values: 2x20}
      - {series: 'fletch_procedure_calls_total{procedure="shop.hold",outcome="error"}', values: 0+100x20}
      - {series: 'fletch_procedure_calls_total{procedure="shop.hold",outcome="succeeded"}', values: 0+900x20}
      - {series: 'fletch_procedure_calls_total{procedure="shop.checkout",outcome="error"}', values: 0+10x20}
      - {series: 'fletch_procedure_calls_total{procedure="shop.checkout",outcome="rejected"}', values: 0+1000x20}
      - {series: 'fletch_procedure_calls_total{procedure="shop.reprice",outcome="error"}', values: 0+0.5x20}
    promql_expr_test:
      - expr: sum by (alertname, procedure) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="FletchProcedureFailing",procedure="shop.hold"}', value: 1}

  - name: an outage pages once for all proxies, with its cause and its cure, though the words change
    interval: 1m
    input_series:
      - {series: 'fletch_stopped_groups{instance="a",cause="no_quorum"}', values: 0x5}
      - {series: 'fletch_stopped_groups{instance="a",cause="unsure_disk",problem="Stopped: shelf 1.",cure="Wait."}', values: _ 1 stale}
      - {series: 'fletch_stopped_groups{instance="a",cause="unsure_disk",problem="Stopped: the atlas, shelf 1.",cure="fletch confirm-disk b"}', values: _ _ 2}
      - {series: 'fletch_stopped_groups{instance="b",cause="unsure_disk",problem="Stopped: the atlas, shelf 1.",cure="fletch confirm-disk b"}', values: _ _ 2}
    alert_rule_test:
      - alertname: FletchOutage
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, cause: unsure_disk}
            exp_annotations:
              summary: "Requests are refused (unsure_disk). Stopped: the atlas, shelf 1."
              action: "fletch confirm-disk b (`fletch status` has the latest.)"
