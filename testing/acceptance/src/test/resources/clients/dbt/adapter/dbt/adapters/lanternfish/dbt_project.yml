name: dbt_lanternfish
config-version: 2
