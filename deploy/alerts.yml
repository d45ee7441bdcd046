# Prometheus alert rules for a Fletch cluster. They expect every proxy to be
# scraped under job="fletch", with a token of the scope monitor.
groups:
  - name: fletch
    rules:
      - alert: FletchOutage
        # The words are looked up and not kept as labels, so that the minute does not begin again when they change.
        expr: max by (cause) (fletch_stopped_groups) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            Requests are refused ({{ $labels.cause }}).
            {{ with printf "topk(1, fletch_stopped_groups{cause='%s'})" $labels.cause | query }}{{ . | first | label "problem" }}{{ end }}
          action: >-
            {{ with printf "topk(1, fletch_stopped_groups{cause='%s'})" $labels.cause | query }}{{ . | first | label "cure" }}{{ end }}
            (`fletch status` has the latest.)

      - alert: FletchShelfWithoutHolder
        # With every proxy down there is nothing left to compare.
        expr: sum(fletch_shelves) < min(fletch_planned_shelves) or absent(fletch_shelves)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A shelf has no holder, so its objects are refused.
          action: >-
            `fletch status` names stranded shelves and their voters. Bring those proxies back.
            Use `fletch recover` only if a majority of them is gone for good.

      - alert: FletchRequestsFailing
        # A diverted request gets 503, and is then served by a neighbour. That is overload, which has its own alerts.
        expr: >-
          (sum(rate(fletch_requests_total{kind!="other",code=~"5.."}[1m])) - (sum(rate(fletch_refusals_total{reason="diverted"}[1m])) or vector(0)))
          / (sum(rate(fletch_requests_total{kind!="other"}[1m])) - (sum(rate(fletch_refusals_total{reason="diverted"}[1m])) or vector(0))) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of operations are unavailable or time out.
          action: Look for proxies that are down and shelves in trouble with `fletch status`, then for a cut between regions.

      - alert: FletchProcedureFailing
        # Any caller can cause an error with bad arguments, so a few are no reason to wake anybody.
        expr: >-
          sum by (procedure) (rate(fletch_procedure_calls_total{outcome="error"}[2m]))
          / sum by (procedure) (rate(fletch_procedure_calls_total[2m])) > 0.05
          and sum by (procedure) (increase(fletch_procedure_calls_total{outcome="error"}[2m])) >= 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Over 5% of the calls of {{ $labels.procedure }} end in errors, which its callers get as rejections."
          action: The holders' logs have the error and its line. After a bad deploy, run `fletch procedures rollback MODULE`.

      - alert: FletchShelfShortOfReplicas
        expr: fletch_short_shelves > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} leads a shelf whose lost replicas are not being rebuilt."
          action: Check that the atlas has a leader and that enough regions have proxies up. Add proxies if not.

      - alert: FletchMemoryFull
        expr: max_over_time(fletch_memory_pressure[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is short of memory, so the shelves that it has replicas of refuse some writes."
          action: Stop the client that fills it and delete what it stored, or restart the proxy with more --memory.

      - alert: FletchHighPriorityRefused
        # One page for a rush, however many proxies' clients it turns away.
        expr: sum by (reason) (rate(fletch_refusals_total{priority="high",reason=~"door|holder|pending"}[1m])) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Operations of high priority, such as checkouts, are refused for overload ({{ $labels.reason }})."
          action: "`fletch status` shows the full proxies and the hottest objects. Split one that is too hot, or add proxies if the load is spread."

      - alert: FletchMemoryFilling
        expr: fletch_memory_data_bytes / fletch_memory_data_limit_bytes > 0.55
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} will refuse large writes when its data reaches 70% of its limit."
          action: Delete objects, or give the proxies more --memory.

      - alert: FletchProxyDown
        expr: up{job="fletch"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Its shelves have failed over. Restart it, or `fletch remove` it if it will never return.

      - alert: FletchProxyNotReady
        expr: fletch_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but takes no operations."
          action: Its /readyz says why.

      - alert: FletchSlowWrites
        expr: >-
          histogram_quantile(0.99, sum by (instance, le) (rate(fletch_request_seconds_bucket{kind=~"call|txn|put|delete"}[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of writes at {{ $labels.instance }} wait over half a second."
          action: >-
            See which phase of fletch_phase_seconds_bucket has grown. Commit is a slow disk or replica,
            gather is contention for objects, and travel is the network or a busy proxy.

      - alert: FletchOverloaded
        # A caller that is over its own limit is no sign of load. Memory and outages have their own alerts.
        expr: sum by (reason) (rate(fletch_refusals_total{reason!~"caller|memory|unavailable"}[1m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Operations are refused for overload ({{ $labels.reason }})."
          action: "`fletch status` shows their priorities, the full proxies and the hottest objects. docs/overload.md explains each reason."

      - alert: FletchProxyFull
        expr: avg_over_time(fletch_full[10m]) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is often full, so it has no room for a rush or for a lost region's clients."
          action: Add proxies to its region, unless `fletch status` shows that one object is the cause.

      - alert: FletchElectionsRecur
        expr: sum(increase(fletch_elections_total[10m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Shelves keep losing their holders.
          action: A healthy cluster has no elections. Look for a proxy that pauses, swaps or loses packets.

      - alert: FletchProxyUnfit
        expr: max_over_time(fletch_unfit[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has handed its shelves to others: {{ $labels.reason }}."
          action: Cure its links, processor or disk, or let it leave. Its shelves return by themselves.

      - alert: FletchParcelsStuck
        expr: min_over_time(fletch_outbox_parcels[5m]) > 1000
        labels: {severity: ticket}
        annotations:
          summary: "Parcels from {{ $labels.instance }} are not being taken."
          action: The shelf that they are for is out of reach. `fletch status` shows shelves in trouble.

      - alert: FletchFollowUpsFailed
        expr: sum(fletch_follow_ups_failed) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} scheduled calls or messages have failed, and will not be tried again."
          action: "`fletch follow-ups list --state failed` says why. Mend the cause, and then retry or drop them."

      - alert: FletchFollowUpsLate
        expr: sum(fletch_follow_ups_late) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} scheduled calls or messages are overdue."
          action: "`fletch follow-ups list --state late` shows them. An endpoint is down, or their objects are overloaded or out of reach."

      - alert: FletchIssuerUnreachable
        expr: sum(rate(fletch_issuer_fetches_total{result="failed"}[5m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: An issuer's keys cannot be fetched.
          action: The known keys go on working. The log of the atlas's leader says which issuer it is, and why. If its `--jwks-url` has moved, run `fletch issuer add` again.

      - alert: FletchConnectionsNearLimit
        expr: fletch_client_connections / fletch_client_connections_limit > 0.9
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is about to close connections to make room."
          action: Raise its limits on connections and open files, or add proxies to its region.

      - alert: FletchCertificateExpiring
        expr: fletch_certificate_left_seconds < 14 * 86400
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Clients will refuse {{ $labels.instance }} in {{ $value | humanizeDuration }}."
          action: Renew its --tls-cert. If it has none, it cannot reach a keeper, and its log and `fletch authority status` say why.

      - alert: FletchFewKeepers
        expr: max(fletch_authority_keepers) < 2
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} proxies that are up have the certificate authority's key."
          action: "`fletch authority status` names them. Bring them back or name more. If the key is lost, rotate within 20 days."

      - alert: FletchRotationUnfinished
        expr: max(fletch_authority_rotation_seconds) > 7 * 86400
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A rotation of the certificate authority began {{ $value | humanizeDuration }} ago, and the old one still counts."
          action: Give the clients that lack it the new trust file, and run `fletch authority finish`; or else `fletch authority cancel`.

      - alert: FletchClockAdrift
        expr: abs(fletch_clock_offset_seconds) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from the cluster's."
          action: Answers stay right. Repair its time service before more clocks go astray.
