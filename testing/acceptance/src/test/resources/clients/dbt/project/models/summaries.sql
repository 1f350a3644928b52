{{ config(materialized='table') }}

SELECT id, status, ai_summarize('[tag:dbt-summaries] ' || body) AS summary FROM {{ ref('tickets') }}
