# For `promtool test rules`: the alerts that page fire on their failure, and not on the harmless one next to it.
rule_files: [../../../../../../../packaging/prometheus/alerts.yml]
evaluation_interval: 30s

tests:
  - name: one replica down is a ticket, and a group without a leader is a page
    interval: 30s
    input_series:
      - {series: 'up{job="hearthcast", instance="ledger-0", role="ledger", group="ledger-0"}', values: 0x20}
      - {series: 'up{job="hearthcast", instance="ledger-1", role="ledger", group="ledger-0"}', values: 1x20}
      - {series: 'hearthcast_replica_leader{instance="ledger-1", group="ledger-0"}', values: 1x10 0x10}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="HearthcastServerDown", severity="ticket"}', value: 1}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="HearthcastGroupHasNoLeader", group="ledger-0"}', value: 1}

  - name: only the region in a blackout pages, and an idle one does not
    interval: 30s
    input_series:
      - {series: 'hearthcast_scheduler_boxes{region="shore"}', values: 1000x20 50x20}
      - {series: 'hearthcast_scheduler_segments_granted_total{region="shore"}', values: 0+5000x40}
      - {series: 'hearthcast_scheduler_leases_central_total{region="shore"}', values: 0+50x40}
      - {series: 'hearthcast_scheduler_asks_unmet_last_resort_total{region="shore"}', values: 0x20 100+100x20}
      - {series: 'hearthcast_scheduler_boxes{region="city"}', values: 2000x20 1600x20}
      - {series: 'hearthcast_scheduler_segments_granted_total{region="city"}', values: 0x40}
      - {series: 'hearthcast_scheduler_leases_central_total{region="city"}', values: 0x40}
      - {series: 'hearthcast_scheduler_asks_unmet_last_resort_total{region="city"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="HearthcastBoxesLost", region="shore"}', value: 1}
          - {labels: '{alertname="HearthcastViewersGetNoSource", region="shore"}', value: 1}

  - name: busy boxes and origins raise nothing until viewers feel it
    interval: 30s
    input_series:
      - {series: 'hearthcast_scheduler_segments_granted_total', values: 0+5000x90}
      - {series: 'hearthcast_scheduler_leases_central_total', values: 0+400x90}
      - {series: 'hearthcast_home_requests_total', values: 0+1000x90}
      - {series: 'hearthcast_home_busy_replies_total', values: 0+500x90}
      - {series: 'hearthcast_origin_leases_over_backlog_total', values: 0+500x90}
      - {series: 'hearthcast_home_downgraded_total', values: 0+5x90}
      - {series: 'hearthcast_gateway_steered_down_total', values: 0x40 200+200x50}
      - {series: 'hearthcast_origin_rescues_refused_total', values: 0x40 100+100x50}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 44m
        exp_samples:
          - {labels: '{alertname="HearthcastRescuesRefused"}', value: 1}
          - {labels: '{alertname="HearthcastViewersDowngraded"}', value: 1}

  - name: a region pages when its last scheduler goes
    interval: 30s
    input_series:
      - {series: 'up{job="hearthcast", instance="a", role="scheduler", region="north"}', values: 0x10}
      - {series: 'up{job="hearthcast", instance="b", role="scheduler", region="north"}', values: 1x10}
      - {series: 'up{job="hearthcast", instance="c", role="scheduler", region="south"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="HearthcastRegionHasNoScheduler", region="south"}', value: 1}

  - name: a source that stays broken pages, and an origin that is catching up raises nothing
    interval: 30s
    input_series:
      - {series: 'hearthcast_origin_source_titles_failing{instance="origin-0"}', values: 0 1 0x20 2x30}
      - {series: 'hearthcast_origin_segments_lacking{instance="origin-0"}', values: 9000-100x50}
      - {series: 'hearthcast_origin_segments_lacking{instance="origin-1"}', values: 7x50}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HearthcastSourceFailing", instance="origin-0"}', value: 1}
          - {labels: '{alertname="HearthcastOriginBehind", instance="origin-1"}', value: 1}

  - name: origins that are up page once none has a lease, unless the cap is 0
    interval: 30s
    input_series:
      - {series: 'hearthcast_origin_cap_bytes_per_second{instance="origin-0"}', values: 0x20}
      - {series: 'hearthcast_origin_cap_bytes_per_second{instance="origin-1"}', values: 500000x5 0x14}
      - {series: 'hearthcast_cap_bytes_per_second{instance="origin-0"}', values: 1000000x12 0x7}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HearthcastNoOrigin", severity="page"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []

  - name: a channel pages when it is frozen at every origin, and not when one origin is cut off
    interval: 30s
    input_series:
      - {series: 'hearthcast_origin_frozen_channels{instance="origin-0"}', values: 1x20}
      - {series: 'hearthcast_origin_frozen_channels{instance="origin-1"}', values: 0x10 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="HearthcastChannelFrozen"}', value: 1}

  - name: a fleet that carries nothing pages, unless uploads are off, and hard routers or old homes are tickets
    interval: 30s
    input_series:
      - {series: 'hearthcast_scheduler_recent_connections{region="blocked", outcome="connected"}', values: 1x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="blocked", outcome="unreachable"}', values: 50x70}
      - {series: 'hearthcast_scheduler_recent_segments_granted{region="blocked"}', values: 800x70}
      - {series: 'hearthcast_scheduler_recent_asks_first{region="blocked"}', values: 60x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="well", outcome="connected"}', values: 50x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="well", outcome="unreachable"}', values: 5x70}
      - {series: 'hearthcast_scheduler_recent_segments_granted{region="well"}', values: 800x70}
      - {series: 'hearthcast_scheduler_recent_asks_first{region="well"}', values: 500x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="bare", outcome="connected"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="bare", outcome="unreachable"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_segments_granted{region="bare"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_asks_first{region="bare"}', values: 500x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="off", outcome="connected"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="off", outcome="unreachable"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_segments_granted{region="off"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_asks_first{region="off"}', values: 500x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="idle", outcome="connected"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_connections{region="idle", outcome="unreachable"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_segments_granted{region="idle"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_asks_first{region="idle"}', values: 0x70}
      - {series: 'hearthcast_scheduler_uploads_off{region="off"}', values: 1x70}
      - {series: 'hearthcast_scheduler_boxes{region="walled"}', values: 8x70}
      - {series: 'hearthcast_scheduler_boxes_reachable{region="walled"}', values: 0x70}
      - {series: 'hearthcast_scheduler_recent_segments_granted{region="walled"}', values: 0x70}
      - {series: 'hearthcast_scheduler_homes_other_version{region="well"}', values: 2x70}
      - {series: 'hearthcast_scheduler_connections_total{region="well", router="open", outcome="connected"}', values: 0+100x70}
      - {series: 'hearthcast_scheduler_connections_total{region="well", router="open", outcome="unreachable"}', values: 0+1x70}
      - {series: 'hearthcast_scheduler_connections_total{region="well", router="symmetric", outcome="connected"}', values: 0+10x70}
      - {series: 'hearthcast_scheduler_connections_total{region="well", router="symmetric", outcome="unreachable"}', values: 0+10x70}
    promql_expr_test:
      - expr: count by (alertname, region, router) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="HearthcastFleetCarriesNothing", region="blocked"}', value: 1}
          - {labels: '{alertname="HearthcastFleetCarriesNothing", region="bare"}', value: 1}
          - {labels: '{alertname="HearthcastFleetCarriesNothing", region="walled"}', value: 1}
          - {labels: '{alertname="HearthcastConnectionsFailing", region="well", router="symmetric"}', value: 1}
          - {labels: '{alertname="HearthcastHomesOnAnotherVersion", region="well"}', value: 1}

  - name: boxes that leave and rejoin at the operator's word raise nothing
    interval: 30s
    input_series:
      - {series: 'hearthcast_scheduler_boxes{region="north"}', values: 1000x20 0x12 1000x10}
      - {series: 'hearthcast_scheduler_uploads_off{region="north"}', values: 0x20 1x6 0x16}
      - {series: 'hearthcast_scheduler_uploads_resuming{region="north"}', values: 0x27 1x5 0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 13m, exp_samples: []}
      - {expr: ALERTS, eval_time: 16m, exp_samples: []}

  - name: a server is stale only while there is a control to hear
    interval: 30s
    input_series:
      - {series: 'hearthcast_directory_unchecked_seconds{job="hearthcast", instance="origin-0"}', values: 0+30x60}
      - {series: 'hearthcast_replica_leader{role="control", group="control-0"}', values: 0x30 1x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="HearthcastDirectoryStale"}', value: 1}

  - name: probes for a live edge do not hide refusals
    interval: 30s
    input_series:
      - {series: hearthcast_home_requests_total, values: 0+900x40}
      - {series: hearthcast_viewer_requests_total, values: 0+300x40}
      - {series: 'hearthcast_viewer_refusals_total{reason="no_capacity"}', values: 0x15 6+6x25}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 7m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="HearthcastSampledViewersRefused"}', value: 1}

  - name: what control believes of homes' word pages with the server or region and the cause
    interval: 30s
    input_series:
      - {series: 'hearthcast_homes_failed_share{instance="control-0"}', values: 0x20}
      - {series: 'hearthcast_homes_failed_share{instance="control-0", failing="origin-1", cause="held_back", port="tcp/7210"}', values: _x10 1x10}
      - {series: 'hearthcast_homes_failed_share{instance="control-0", failing="shore", cause="cap_full"}', values: _x10 0.5x10}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, failing, cause) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="HearthcastServerFailsHomes", failing="origin-1", cause="held_back"}', value: 1}
          - {labels: '{alertname="HearthcastHomesRefused", failing="shore", cause="cap_full"}', value: 1}

  - name: the worst cohort pages once enough networks agree, and slow starts make a ticket
    interval: 30s
    input_series:
      - {series: 'hearthcast_viewing_trouble_ratio{kind="title", name="film"}', values: 0.4x40}
      - {series: 'hearthcast_viewing_rank{kind="title", name="film"}', values: 1x40}
      - {series: 'hearthcast_viewing_alarm{kind="title", name="film"}', values: 0x10 1x30}
      - {series: 'hearthcast_viewing_start_seconds{kind="isp", name="Redline"}', values: 5x40}
      - {series: 'hearthcast_viewing_networks{kind="isp", name="Redline"}', values: 500x40}
      - {series: 'hearthcast_viewing_start_seconds{kind="isp", name="Tiny"}', values: 50x40}
      - {series: 'hearthcast_viewing_networks{kind="isp", name="Tiny"}', values: 1x40}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="HearthcastViewersStall", name="film"}', value: 1}
          - {labels: '{alertname="HearthcastViewersStartSlowly", name="Redline"}', value: 1}
