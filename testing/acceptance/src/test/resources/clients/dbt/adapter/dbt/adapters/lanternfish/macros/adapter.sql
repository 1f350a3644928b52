{# What dbt-core leaves to an adapter. All other SQL is dbt-core's own. #}

{% macro lanternfish__list_relations_without_caching(schema_relation) %}
  {% do return(run_query("
    SELECT table_catalog, table_name, table_schema, CASE table_type WHEN 'VIEW' THEN 'view' ELSE 'table' END
    FROM information_schema.tables WHERE table_schema = '" ~ schema_relation.schema ~ "'")) %}
{% endmacro %}

{% macro lanternfish__view_sources() %}
  {% do return(run_query("
    WITH names AS (SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace)
    SELECT DISTINCT source.nspname, source.relname, reader.nspname, reader.relname
    FROM pg_depend JOIN pg_rewrite rule ON rule.oid = objid AND deptype = 'n'
    JOIN names source ON source.oid = refobjid JOIN names reader ON reader.oid = ev_class")) %}
{% endmacro %}

{% macro lanternfish__get_columns_in_relation(relation) %}
  {% do return(sql_convert_columns_in_relation(run_query("
    SELECT column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
    FROM information_schema.columns
    WHERE to_regclass(format('%I.%I', table_schema, table_name)) = to_regclass('" ~ relation ~ "')
    ORDER BY ordinal_position"))) %}
{% endmacro %}

{% macro lanternfish__get_catalog(information_schema, schemas) %}
  {% do return(run_query("
    SELECT table_catalog AS table_database, table_schema, table_name, table_type,
      column_name, ordinal_position AS column_index, data_type AS column_type,
      NULL AS table_owner, NULL AS table_comment, NULL AS column_comment
    FROM information_schema.tables JOIN information_schema.columns USING (table_catalog, table_schema, table_name)
    WHERE table_schema IN ('" ~ schemas | join("', '") ~ "')")) %}
{% endmacro %}

{# A temporary table is in its session's own schema. #}
{% macro lanternfish__make_temp_relation(base_relation, suffix) %}
  {% do return(default__make_temp_relation(base_relation, suffix).include(database=false, schema=false)) %}
{% endmacro %}

{% macro lanternfish__current_timestamp() %} now() {% endmacro %}

{% macro lanternfish__create_schema(relation) %}
  {% do default__create_schema(relation.include(database=false)) %}
{% endmacro %}
