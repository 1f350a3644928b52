{# With the cache off, a row that is asked about again shows at the gateway. #}
{% macro increment(strategy) %}
  {{ config(materialized='incremental', incremental_strategy=strategy, unique_key='id',
            on_schema_change='sync_all_columns', pre_hook='SET model_cache = off') }}

  SELECT id, day, {{ var('detail', 'status') }}, ai_summarize('[tag:dbt-{{ this.name }}] ' || body) AS summary
  FROM {{ ref('tickets') }}
  {% if is_incremental() %} WHERE day > (SELECT max(day) FROM {{ this }}) {% endif %}
{% endmacro %}
