support:
  target: test
  outputs:
    test: {type: lanternfish, database: "{{ env_var('PGDATABASE') }}", schema: analytics, threads: 2}
