# Example alerts for one center's replicas, scraped as the job "tieline", with a snapshot every 30 s.
groups:
  - name: tieline
    rules:
      - alert: TielineNothingPublished
        expr: max(increase(tieline_snapshots_published_total[2m])) == 0
        labels: {severity: critical}
        annotations: {summary: "No solution for two minutes. `tieline status` says why, and whom to call."}
      - alert: TielineNoMajority
        expr: (sum(tieline_ready) or vector(0)) <= count(up{job="tieline"}) / 2
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Too few of this center's replicas serve, so no center can publish."}
      - alert: TielineDifferentHistory
        expr: tieline_other_histories > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has found a ledger that contradicts its own. `tieline status` says whose."}
      - alert: TielineSnapshotRefused
        expr: max(increase(tieline_snapshots_incomplete_total[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A snapshot was not published. `tieline status` says why."}
      - alert: TielineReplicaNotServing
        expr: up{job="tieline"} == 0 or tieline_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, is cut off from its center, or has not caught up."}
      - alert: TielineReplicaLagging
        expr: scalar(max(tieline_ledger_position)) - (tieline_ledger_position > 0) > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is {{ $value }} records behind in the ledger."}
      - alert: TielineSlow
        expr: >-
          histogram_quantile(0.9, sum by (le, phase) (rate(tieline_snapshot_phase_seconds_bucket[15m]))) > 10
        labels: {severity: warning}
        annotations: {summary: "The phase {{ $labels.phase }} often ends over 10 s into a snapshot."}
      - alert: TielineDiskFilling
        expr: tieline_disk_left_seconds / 86400 < 14
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} has {{ printf "%.1f" $value }} days left. Run `tieline archive`.
      - alert: TielineDiskAlmostFull
        expr: tieline_disk_left_seconds < 2 * 86400 or tieline_disk_free_bytes / tieline_disk_size_bytes < 0.05
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is 95% full, or will be full within two days."}
      - alert: TielineArchiveOutOfReach
        expr: tieline_archive_out_of_reach == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot read its archive, so old solutions have a copy less."}
      - alert: TielineSolutionsLost
        expr: max(tieline_lost_solutions) > (max(max_over_time(tieline_lost_solutions[1d] offset 1h)) or vector(0))
        labels: {severity: critical}
        annotations: {summary: "This center has lost its part of {{ $value }} solutions. `tieline status` says which."}
      - alert: TielineFilesLost
        expr: max(tieline_lost_files) > (max(max_over_time(tieline_lost_files[1d] offset 1h)) or vector(0))
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} stored files are gone from every replica of this center."}
      - alert: TielineCertificateExpiring
        expr: tieline_certificate_due_timestamp_seconds < time()
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} ends soon. Run `tieline renew`, or see why it is not extended."}
      - alert: TielinePeerRefused
        expr: increase(tieline_refused_peers_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refused a peer's certificate or version. Its log says which."}
      - alert: TielineHandshakesFailing
        expr: rate(tieline_failed_peer_handshakes_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps failing to connect to a peer. Its log says why."}
      - alert: TielineClockWrong
        expr: abs(tieline_clock_offset_seconds) >= 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value }} s from the other replicas'."}
  # For the control room. Every replica that serves has the same figures, and the others have none.
  - name: tieline-grid
    rules:
      - alert: TielineViolationNow
        expr: max(sum by (instance) (tieline_violations{case="base_case",alarm=~"new|standing"})) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} limits are passed here in the base case. `tieline alarms` lists them."}
      - alert: TielineNewlyViolatedElements
        expr: >-
          max(max_over_time(tieline_newly_violated_elements[2m])) > 0
          or round(max(increase(tieline_element_alarms_total[5m]))) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} elements here have a violation, and had none. `tieline alarms` lists them."}
      - alert: TielineOutagesNewlyLosingLoad
        expr: >-
          max(max_over_time(tieline_outages_newly_losing_load[2m])) > 0
          or round(max(increase(tieline_loss_alarms_total[5m]))) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} outages would lose load here that they did not before."}
      - alert: TielineHeavyOverloadAfterAnOutage
        expr: max(tieline_worst_loading_ratio{case="after_outages"}) > 1.2
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "One outage would load a branch here to {{ $value | humanizePercentage }}."}
      - alert: TielineOwnOutageWithoutSolution
        expr: max(tieline_own_outages_without_solution) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} of this center's outages have no solution. `tieline show` lists them."}
      - alert: TielineGridInTroubleNow
        expr: max by (kind) (tieline_cautions{level="alarm",kind!="unbalanced"}) > 0
        labels: {severity: critical}
        annotations: {summary: "The present state is bad, or not all assessed: {{ $labels.kind }}. See `tieline alarms`."}
      - alert: TielineCaution
        expr: max by (kind) (tieline_cautions{level="caution",kind!="differs"}) > 0
        labels: {severity: warning}
        annotations: {summary: "The grid is not known to be secure: {{ $labels.kind }}. See `tieline alarms`."}
      - alert: TielineSmallMargin
        expr: min(tieline_own_smallest_margin_ratio) < 0.8
        labels: {severity: critical}
        annotations: {summary: "Voltages collapse at {{ $value | humanizePercentage }} of one outage."}
      - alert: TielineOwnDataUnbalanced
        expr: max(tieline_own_data_unbalanced) == 1
        labels: {severity: critical}
        annotations: {summary: "This center's loads and outputs do not add up to its measured ties. See `tieline show`."}
      - alert: TielineMeasurementsDiffer
        expr: max(tieline_measurements_differing) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The solution is far from {{ $value }} measurements here. `tieline show` lists them."}
      - alert: TielineViolationInAnEstimate
        expr: max(tieline_constraints{source="estimate",level="now"}) > 0
        labels: {severity: critical}
        annotations: {summary: "A center is absent, and the ESTIMATE has {{ $value }} elements here past a limit."}
      - alert: TielineEstimateInTrouble
        expr: max by (kind) (tieline_constraints_cautions{source="estimate",level="alarm"}) > 0
        labels: {severity: critical}
        annotations: {summary: "A center is absent, and the ESTIMATE is bad or has failed: {{ $labels.kind }}."}
      - alert: TielineAlarmsUnacknowledged
        expr: max(sum by (instance) (tieline_constraint_alarms{alarm!="acknowledged"})) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} alarms await their acknowledgement. `tieline constraints` lists them."}
