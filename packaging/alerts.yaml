# Example Prometheus rules. They assume that the nodes are scraped as the job "stayline".
groups:
  - name: stayline
    rules:
      - alert: StaylineNoMajority
        expr: max(stayline_store_reachable) == 0
        labels: {severity: page}
        annotations: {summary: "No node reaches a majority of the store, so no call flows"}
      - alert: StaylineLedgerLeaderless
        expr: max(stayline_ledger_leading) == 0 and on () max(stayline_member_disk_free_bytes) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No member leads the ledger, so no call can be set up; `stayline status` says why"}
      - alert: StaylineNodeDown
        expr: up{job="stayline"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: StaylineMemberNotVoting
        expr: stayline_member_voting == 0 and on (instance) stayline_member_disk_free_bytes > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not vote; `stayline status` says why"}
      - alert: StaylineTrouble
        expr: stayline_trouble == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has the trouble {{ $labels.kind }}; `stayline status` gives the details"}
      - alert: StaylineTrunkDown
        expr: max by (trunk) (stayline_trunk_up) == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Trunk {{ $labels.trunk }} is down"}
      - alert: StaylineCallsRefused
        expr: sum(rate(stayline_calls_refused_total[5m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "New calls are refused because the servers or the store are full"}
      - alert: StaylineServerIdle
        expr: stayline_serving == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is drained or has no lease"}
      - alert: StaylineLeaseLapsed
        expr: increase(stayline_lease_verdicts_total{kind=~"suspended|fenced"}[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lost its lease while running; check its load and its network"}
      - alert: StaylineNoKernelGate
        expr: stayline_kernel_gate == 0 or increase(stayline_gate_refresh_failures_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The kernel does not enforce the lease of {{ $labels.instance }}"}
      - alert: StaylineAddressNotMoving
        expr: increase(stayline_address_failures_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} failed to move a service address"}
      - alert: StaylineClockWrong
        expr: abs(stayline_wall_clock_offset_seconds) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The wall clock of {{ $labels.instance }} differs from the cluster's time; check NTP"}
      - alert: StaylineStoreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(stayline_store_write_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Store writes take over 50 ms, which delays calls and takeovers"}
      - alert: StaylineLedgerSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(stayline_ledger_commit_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Writes to the ledger take over 50 ms, which delays calls and takeovers"}
      - alert: StaylineLedgerSnapshotFailing
        expr: increase(stayline_ledger_snapshot_failures_total[15m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot save a snapshot of the ledger, so its log grows; free some of its disk"}
      - alert: StaylineDiskFilling
        expr: stayline_member_disk_free_bytes > 0 and predict_linear(stayline_member_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within a week"}
      - alert: StaylineRecordsStuck
        expr: stayline_records_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Call records are held up at {{ $labels.task }} on {{ $labels.instance }}"}
      - alert: StaylineRecordsRefused
        expr: max(stayline_records_refused) > 0
        labels: {severity: ticket}
        annotations: {summary: "The webhook has refused call records; see `stayline refused list`"}
      - alert: StaylineVoicemailRefused
        expr: max(stayline_sounds_unavailable) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Callers cannot leave messages: no majority of members has a disk for sound that works and has room"}
      - alert: StaylineSoundsFilling
        expr: stayline_sounds_files > 0 and predict_linear(stayline_sounds_room_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The room for sound files on {{ $labels.instance }} will be used up within a week"}
      - alert: StaylineVoicemailStuck
        expr: stayline_task_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The task {{ $labels.task }} is held up on {{ $labels.instance }}"}
      - alert: StaylineMailWaits
        expr: max(min_over_time(stayline_voicemail_mails_waiting[30m])) > 0 and sum(increase(stayline_voicemail_mails_total{outcome="failed"}[30m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Voice messages have waited half an hour to be sent by e-mail"}
      - alert: StaylineNodeRestarted
        expr: changes(process_start_time_seconds{job="stayline"}[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has restarted; unless that was planned, its log says why"}
      - alert: StaylinePanicked
        expr: increase(stayline_panics_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A bug ended a {{ $labels.scope }} on {{ $labels.instance }}; its log has the stack"}
      - alert: StaylineCertificateExpiring
        expr: stayline_sip_certificate_expiry_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The SIP certificate of {{ $labels.instance }} expires within two weeks, or its files cannot be read"}
      - alert: StaylineConnectionsWithoutBackup
        expr: stayline_sip_addresses_without_backup > 0 and on() count(stayline_sip_addresses_without_backup) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A crash of {{ $labels.instance }} would reset its TCP and TLS phones; check that TCP 7405 is open between servers"}
      - alert: StaylinePasswordGuessing
        expr: sum(rate(stayline_auth_refusals_total{reason="throttled"}[10m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Many SIP passwords are wrong"}
