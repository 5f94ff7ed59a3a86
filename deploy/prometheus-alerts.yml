# Example rules for one pipeline whose coordinators are all scraped.
groups:
  - name: crossfeed
    rules:
      - alert: CrossfeedNoActiveCoordinator
        expr: absent(crossfeed_coordinator_active == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No coordinator is active, so no view advances.

      - alert: CrossfeedViewLagging
        expr: max by (view, source) (crossfeed_view_lag_seconds) > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Readers of {{ $labels.view }} are {{ $value | humanizeDuration }} behind {{ $labels.source }}."

      - alert: CrossfeedViewStopped
        expr: crossfeed_view_error == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "An error has stopped view {{ $labels.view }}. `crossfeed status` shows the cause."

      - alert: CrossfeedViewNotServed
        expr: crossfeed_view_state{state="loading"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "View {{ $labels.view }} is published, but no gateway has loaded it."

      - alert: CrossfeedCaptureWaiting
        expr: crossfeed_capture_waiting == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The capture of {{ $labels.source }} is waiting. `crossfeed status` shows for what."

      - alert: CrossfeedCaptureDown
        expr: crossfeed_capture_up == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.source }} is not being read."
          description: PostgreSQL retains WAL meanwhile, and other sources may discard their logs.

      - alert: CrossfeedExportStopped
        expr: crossfeed_export_error == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The Delta Lake export of view {{ $labels.view }} fails. `crossfeed status` shows the cause."

      - alert: CrossfeedRoleMissing
        expr: crossfeed_nodes == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No {{ $labels.role }} is connected to the coordinator."

      - alert: CrossfeedBackfillStalled
        expr: changes(crossfeed_backfill_rows[30m]) == 0 unless changes(crossfeed_backfill_progress_ratio[30m]) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The backfill of view {{ $labels.view }} has read and joined no chunk for 30 minutes."
