models:
  - name: merged
    columns: &checks
      - name: id
        data_tests:
          - unique
          - relationships: {arguments: {to: ref('tickets'), field: id}}
      - name: summary
        data_tests: [not_null]
  - name: replaced
    columns: *checks
