snapshots:
  - name: history_by_time
    relation: source('raw', 'orders')
    config: {unique_key: id, strategy: timestamp, updated_at: changed}
  - name: history_by_value
    relation: source('raw', 'orders')
    config: {unique_key: id, strategy: check, check_cols: [total], hard_deletes: invalidate}
