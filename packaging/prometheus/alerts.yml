# Needs the job names in prometheus.yml, and the labels that `hearthcast targets` writes.
# Severity is `page` where viewers or payouts are being harmed now, and `ticket` otherwise.
groups:
  - name: hearthcast-viewers
    rules:
      - alert: HearthcastViewersGetNoSource
        expr: |
          sum by (region) (rate(hearthcast_scheduler_asks_unmet_last_resort_total[2m]))
            / sum by (region) (rate(hearthcast_scheduler_segments_granted_total[2m]) + rate(hearthcast_scheduler_leases_central_total[2m])) > 0.001
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} as many last-resort asks as granted segments find no source in {{ $labels.region }}."
          runbook: docs/operations.md#viewers-are-refused-or-downgraded

      - alert: HearthcastRescuesRefused
        expr: |
          sum(rate(hearthcast_origin_rescues_refused_total[2m]))
            / sum(rate(hearthcast_scheduler_segments_granted_total[2m]) + rate(hearthcast_scheduler_leases_central_total[2m])) > 0.001
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Origins are full, and turn away viewers who are about to stall."
          runbook: docs/operations.md#viewers-are-refused-or-downgraded

      - alert: HearthcastViewersDowngraded
        expr: |
          sum(rate(hearthcast_home_downgraded_total[5m]) + rate(hearthcast_gateway_steered_down_total[5m]))
            / sum(rate(hearthcast_home_requests_total[5m])) > 0.05
          and sum(rate(hearthcast_home_requests_total[5m])) > 5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The sampled homes lower the rung of {{ $value | humanizePercentage }} of their requests."
          runbook: docs/operations.md#viewers-are-refused-or-downgraded

      - alert: HearthcastSampledViewersRefused
        expr: |
          sum(rate(hearthcast_viewer_refusals_total{reason=~"no_capacity|no_scheduler|too_slow"}[5m]))
            / sum(rate(hearthcast_viewer_requests_total[5m])) > 0.01
          and sum(rate(hearthcast_viewer_requests_total[5m])) > 5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The sampled homes are refused {{ $value | humanizePercentage }} of their requests."
          runbook: docs/operations.md#viewers-are-refused-or-downgraded

      - alert: HearthcastHomesRefused
        expr: max by (failing, cause) (hearthcast_homes_failed_share{port=""}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of viewers in {{ $labels.failing }} say that they are refused ({{ $labels.cause }})."
          runbook: docs/operations.md#viewers-are-refused-or-downgraded

      - alert: HearthcastViewersStall
        expr: max by (kind, name) (hearthcast_viewing_trouble_ratio and hearthcast_viewing_alarm > 0 and hearthcast_viewing_rank == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Viewers of {{ $labels.kind }} {{ $labels.name }} are stalled or refused {{ $value | humanizePercentage }} of the time."
          runbook: docs/operations.md#viewers-stall

      - alert: HearthcastViewersStartSlowly
        expr: |
          max by (kind, name) (avg_over_time(hearthcast_viewing_start_seconds{kind!="title"}[5m])) > 3
          and on (kind, name) max by (kind, name) (hearthcast_viewing_networks) >= 100
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Viewers of {{ $labels.kind }} {{ $labels.name }} take {{ $value | humanizeDuration }} to start."
          runbook: docs/operations.md#viewers-stall

      - alert: HearthcastBoxesLost
        expr: |
          sum by (region) (hearthcast_scheduler_boxes)
            < 0.5 * sum by (region) (hearthcast_scheduler_boxes offset 10m)
          unless max by (region) (hearthcast_scheduler_uploads_off) > 0
          unless max by (region) (hearthcast_scheduler_uploads_resuming) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} has lost over half its boxes in ten minutes."
          runbook: docs/operations.md#boxes-have-gone

      - alert: HearthcastConnectionsFailing
        expr: |
          sum by (region, router) (rate(hearthcast_scheduler_connections_total{outcome="unreachable"}[15m]))
            / sum by (region, router) (rate(hearthcast_scheduler_connections_total[15m])) > 0.25
          and sum by (region, router) (increase(hearthcast_scheduler_connections_total[15m])) >= 100
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of connections to {{ $labels.router }} boxes fail in {{ $labels.region }}."
          runbook: docs/operations.md#boxes-cannot-be-reached

      - alert: HearthcastFleetCarriesNothing
        expr: |
          (
            sum by (region) (hearthcast_scheduler_recent_connections) >= 20
              and sum by (region) (hearthcast_scheduler_recent_connections{outcome="connected"})
                < 0.25 * sum by (region) (hearthcast_scheduler_recent_connections)
            or sum by (region) (hearthcast_scheduler_recent_asks_first) >= 100
              and sum by (region) (hearthcast_scheduler_recent_segments_granted)
                < 0.05 * sum by (region) (hearthcast_scheduler_recent_asks_first)
            or sum by (region) (hearthcast_scheduler_boxes) > 0
              and sum by (region) (hearthcast_scheduler_boxes_reachable + hearthcast_scheduler_recent_segments_granted) == 0
          ) unless max by (region) (hearthcast_scheduler_uploads_off) > 0
          unless max by (region) (hearthcast_scheduler_uploads_resuming) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Boxes in {{ $labels.region }} carry next to nothing; `hearthcast status` says why."
          runbook: docs/operations.md#boxes-cannot-be-reached

      - alert: HearthcastHomesOnAnotherVersion
        expr: sum by (region) (hearthcast_scheduler_homes_other_version) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Up to {{ $value }} homes in {{ $labels.region }} speak another version of the protocol, and get no service."
          runbook: docs/operations.md#boxes-cannot-be-reached

      - alert: HearthcastCapNearlyUsed
        expr: |
          sum(rate(hearthcast_origin_egress_bytes_total[5m]))
            + (sum(avg_over_time(hearthcast_origin_placement_bytes_per_second[5m])) or vector(0))
            > 0.9 * sum(hearthcast_origin_cap_bytes_per_second)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Central egress is above 90% of the cap, which leaves little for rescuing transfers."
          runbook: docs/operations.md#central-is-at-its-cap

      - alert: HearthcastCapUnusable
        expr: |
          sum(hearthcast_origin_cap_bytes_per_second)
            < 0.9 * max(hearthcast_control_origins_cap_bytes_per_second)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "More than a tenth of the cap is held for origins that cannot use it."
          runbook: docs/operations.md#part-of-the-cap-cannot-be-used

  - name: hearthcast-servers
    rules:
      - alert: HearthcastServerDown
        expr: up{job="hearthcast"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operations.md#a-server-is-down-or-unhealthy

      - alert: HearthcastServerUnhealthy
        expr: hearthcast_healthy{job="hearthcast"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} fails its health check; its /health says why."
          runbook: docs/operations.md#a-server-is-down-or-unhealthy

      - alert: HearthcastServerFailsHomes
        expr: max by (failing, cause, port) (hearthcast_homes_failed_share{port!=""}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.failing }} runs, but fails {{ $value | humanizePercentage }} of the homes that need it at {{ $labels.port }} ({{ $labels.cause }})."
          runbook: docs/operations.md#a-server-fails-homes

      - alert: HearthcastDatagramsUnsent
        expr: sum by (instance) (rate(hearthcast_datagrams_unsent_total[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The host of {{ $labels.instance }} will not send {{ $value | humanize }} of its datagrams a second."
          runbook: docs/operations.md#a-server-fails-homes

      - alert: HearthcastServerRestarting
        expr: changes(hearthcast_start_time_seconds{job="hearthcast"}[15m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 15 minutes."
          runbook: docs/operations.md#a-server-is-down-or-unhealthy

      - alert: HearthcastRegionHasNoScheduler
        expr: max by (region) (up{job="hearthcast", role="scheduler"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No scheduler answers in {{ $labels.region }}."
          runbook: docs/operations.md#a-server-is-down-or-unhealthy

      - alert: HearthcastNoOrigin
        expr: |
          max(up{job="hearthcast", role="origin"}) == 0
            or (max(hearthcast_origin_cap_bytes_per_second) == 0 and max(hearthcast_cap_bytes_per_second) > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No origin answers, or none has a share of the cap, so what no box holds cannot be played."
          runbook: docs/operations.md#a-server-is-down-or-unhealthy

      - alert: HearthcastSchedulerSlow
        expr: hearthcast_loop_delay_seconds{role="scheduler"} > 0.03
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.loop }} of {{ $labels.instance }} keeps asks waiting for up to {{ $value | humanizeDuration }}."
          runbook: docs/operations.md#a-scheduler-is-slow

      - alert: HearthcastOriginSegmentsMissing
        expr: increase(hearthcast_origin_segments_missing_total[10m]) > 10
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns viewers away from segments that it can get nowhere."
          runbook: docs/origins.md#repair

      - alert: HearthcastChannelFrozen
        expr: min(hearthcast_origin_frozen_channels) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} live titles get no new segments; `hearthcast status` names them."
          runbook: docs/publishing.md#a-frozen-channel

      - alert: HearthcastOriginBehind
        expr: hearthcast_origin_segments_lacking > 0 unless delta(hearthcast_origin_segments_lacking[10m]) < 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} segments, and is not catching up."
          runbook: docs/origins.md#repair

      - alert: HearthcastSourceFailing
        expr: hearthcast_origin_source_titles_failing > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot read {{ $value }} in-place titles: their source is down or has changed."
          runbook: docs/origins.md#when-a-source-fails

      - alert: HearthcastDirectoryStale
        expr: |
          hearthcast_directory_unchecked_seconds{job="hearthcast"} > 120
          and on () max(hearthcast_replica_leader{role="control"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is cut off from control, and misses new titles, revocations and caps."
          runbook: docs/operations.md#a-server-is-cut-off

  - name: hearthcast-replicas
    rules:
      - alert: HearthcastGroupHasNoLeader
        expr: |
          count by (group) (up{job="hearthcast", group!=""})
          unless max by (group) (hearthcast_replica_leader) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The replica group {{ $labels.group }} has no leader."
          runbook: docs/operations.md#a-replica-group-has-no-leader

      - alert: HearthcastLedgerLagging
        expr: hearthcast_ledger_lag_seconds > 1 or sum without (front) (rate(hearthcast_ledger_shed_total[5m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} commits receipts more slowly than they arrive."
          runbook: docs/operations.md#the-ledger-lags

      - alert: HearthcastReceiptsNotCredited
        expr: |
          sum(rate(hearthcast_ledger_receipts_rejected_total[15m]) + rate(hearthcast_ledger_receipts_expired_total[15m]))
            / sum(rate(hearthcast_ledger_receipts_credited_total[15m])) > 0.01
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The ledger turns down {{ $value | humanizePercentage }} as many receipts as it credits."
          runbook: docs/operations.md#receipts-are-turned-down

  - name: hearthcast-trust
    rules:
      - alert: HearthcastDatagramsRefused
        expr: |
          sum by (region) (rate(hearthcast_scheduler_datagrams_refused_total[5m]))
            / sum by (region) (rate(hearthcast_scheduler_asks_total[5m])) > 0.05
          and sum by (region) (rate(hearthcast_scheduler_datagrams_refused_total[5m])) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Schedulers in {{ $labels.region }} drop many datagrams that they cannot authenticate."
          runbook: docs/operations.md#something-fails-authentication

      - alert: HearthcastAdminCallsUnauthorized
        expr: increase(hearthcast_http_refused_total{listener="admin", reason="unauthorized"}[10m]) > 10
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is being called with a wrong admin token."
          runbook: docs/operations.md#something-fails-authentication

      - alert: HearthcastDirectoryRejected
        expr: increase(hearthcast_directory_rejected_total{job="hearthcast"}[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} was offered a directory that control did not sign."
          runbook: docs/operations.md#something-fails-authentication
