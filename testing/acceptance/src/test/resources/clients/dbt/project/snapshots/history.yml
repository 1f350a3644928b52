snapshots:
  - name: history
    relation: ref('tickets')
    config: {unique_key: id, strategy: check, check_cols: [status]}
