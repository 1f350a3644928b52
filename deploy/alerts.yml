# Prometheus rules for one cluster. Scrape /metrics on every node's HTTP port.
groups:
  - name: lanternfish
    rules:
      # Set this to what a UTC day may cost, in the unit of the models' prices.
      - record: lanternfish:daily_budget
        expr: vector(1000)

      # The share in use of each gateway's tightest limit.
      - record: lanternfish:quota_used:ratio
        expr: |
          max by (gateway) (
              sum by (gateway) (rate(lanternfish_gateway_requests_total[2m]))
            / on (gateway) group_right
              max by (gateway, limit) (lanternfish_gateway_quota{limit="requests_per_second"})
          or
              sum by (gateway) (rate(lanternfish_gateway_requests_total[2m])) * 60
            / on (gateway) group_right
              max by (gateway, limit) (lanternfish_gateway_quota{limit="requests_per_minute"})
          or
              sum by (gateway) (rate(lanternfish_gateway_charged_tokens_total[2m])) * 60
            / on (gateway) group_right
              max by (gateway, limit) (lanternfish_gateway_quota{limit="tokens_per_minute"})
          or
              sum by (gateway) (avg_over_time(lanternfish_gateway_open_requests[2m]))
            / on (gateway) group_right
              max by (gateway, limit) (lanternfish_gateway_quota{limit="max_in_flight"})
          or
              max by (gateway, limit) (lanternfish_gateway_quota) * 0
          )

      - alert: LanternfishJobStuck
        expr: max by (query_id) (lanternfish_job_stalled_seconds) > 60
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: A job has not advanced for over 10 minutes.
          description: SELECT name, waiting_for FROM system.jobs WHERE query_id = '{{ $labels.query_id }}'
          remedy: End what waiting_for names. The job then goes on by itself.
          runbook: docs/operate/alerts.md#jobstuck

      - alert: LanternfishJobFailed
        expr: time() - max(lanternfish_job_last_failure_timestamp_seconds) < 3600
        labels: {severity: warning}
        annotations:
          summary: A job failed in the last hour, and has not been resumed or dropped.
          description: SELECT name, error FROM system.jobs WHERE state = 'failed'
          remedy: Mend the error's cause, set the job's budget and error policy, and run RESUME JOB.
          runbook: docs/operate/alerts.md#jobfailed

      - alert: LanternfishQuotaIdle
        expr: lanternfish:quota_used:ratio < 0.5 and on (gateway) lanternfish_gateway_jobs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Jobs that call {{ $labels.gateway }} use only {{ $value | humanizePercentage }} of its quota.
          description: system.job_time says where their time goes.
          remedy: Add workers or memory if the time goes to replies or sql. If the gateway answers 429, lower its quota.
          runbook: docs/operate/alerts.md#quotaidle

      - alert: LanternfishOverspend
        expr: sum(max by (model) (lanternfish_model_cost_today)) > scalar(lanternfish:daily_budget)
        labels: {severity: critical}
        annotations:
          summary: Models have cost {{ $value | humanize }} today, which is over the budget.
          description: SELECT user_name, model, cost FROM system.usage WHERE day = current_date ORDER BY cost DESC
          remedy: Cancel what should not be running, and give its user a daily_model_cost.
          runbook: docs/operate/alerts.md#overspend

      - alert: LanternfishDailyLimitNear
        expr: max(lanternfish_daily_limit_used_ratio) > 0.9
        labels: {severity: warning}
        annotations:
          summary: A user or role has spent {{ $value | humanizePercentage }} of its daily_model_cost.
          remedy: Compare system.usage with system.users. Raise the limit with ALTER ROLE, or cancel what can wait.
          runbook: docs/operate/alerts.md#dailylimitnear

      - alert: LanternfishGatewayErrors
        expr: |
          sum by (gateway) (rate(lanternfish_gateway_replies_total{status!="200"}[5m]))
            / sum by (gateway) (rate(lanternfish_gateway_replies_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.gateway }} refuses or fails {{ $value | humanizePercentage }} of its requests.'
          remedy: For 429, lower the quota. For 401 or 403, replace the key. For 5xx or timeouts, add another gateway to its models.
          runbook: docs/operate/alerts.md#gatewayerrors

      - alert: LanternfishCertificateExpiring
        expr: lanternfish_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
          remedy: Replace the files of --tls-cert and --tls-key. That needs no restart.
          runbook: docs/operate/alerts.md#certificateexpiring

      - alert: LanternfishReloadFailing
        expr: lanternfish_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot use its new {{ $labels.file }}, and would not start again.'
          remedy: Mend the file before the node restarts. Its log says what is wrong.
          runbook: docs/operate/alerts.md#reloadfailing

      - alert: LanternfishNodeNotReady
        expr: lanternfish_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} cannot serve. Its /ready says why.'
          remedy: Restore its path to the leader or the store, or replace its certificate.
          runbook: docs/operate/alerts.md#nodenotready
