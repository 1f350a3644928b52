package dev.lanternfish.expr.library;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lanternfish.expr.function.Library;
import java.util.List;

/**
 * What PostgreSQL has and this library lacks, so that a call is refused as unsupported and not as a
 * misspelling.
 */
final class Unsupported {
  private static final String NAMES =
      """
      @@@ -|- ~<~ ~<=~ ~>=~ ~>~ to_tsvector to_tsquery plainto_tsquery phraseto_tsquery websearch_to_tsquery ts_rank ts_rank_cd ts_headline
      jsonb_set_lax
      json_populate_record jsonb_populate_record json_populate_recordset jsonb_populate_recordset json_to_record jsonb_to_record json_to_recordset jsonb_to_recordset
      int4range int8range numrange daterange tsrange tstzrange range_agg xmlagg xpath
      to_ascii unistr convert set_byte get_bit set_bit bit_count
      sind cosd tand cotd asind acosd atand atan2d asinh acosh atanh erf erfc setseed
      timeofday nextval currval setval lastval pg_sleep current_time hashtextextended
      has_database_privilege pg_database_size pg_column_size pg_advisory_lock txid_current
      statement_timestamp pg_size_bytes like json_agg_strict jsonb_agg_strict json_object_agg_strict
      jsonb_object_agg_strict json_object_agg_unique jsonb_object_agg_unique pg_input_error_info
      json_object_agg_unique_strict jsonb_object_agg_unique_strict json_to_tsvector jsonb_to_tsvector array_to_tsvector
      timetz money point to_regproc to_regprocedure to_regoper to_regoperator to_regrole to_regnamespace to_regcollation
      """;

  private static final List<String> OVERLOADS =
      List.of(
          "substr(bytea, int4, int4?) bytea",
          "substring(bytea, int4, int4?) bytea",
          "overlay(bytea, bytea, int4, int4?) bytea",
          "position(bytea, bytea) int4",
          "btrim(bytea, bytea) bytea",
          "ltrim(bytea, bytea) bytea",
          "rtrim(bytea, bytea) bytea",
          "~~(bytea, bytea) bool",
          "!~~(bytea, bytea) bool",
          "substring(text, text, text) text",
          "gcd(numeric, numeric) numeric",
          "array_fill(T, int4[], int4[]) T[]",
          "length(bytea, name) int4",
          "lcm(numeric, numeric) numeric",
          "array_to_json(T[], bool) json",
          "to_json(json, bool) json",
          "timezone(text, time) text",
          "jsonb_path_exists(jsonb, text, jsonb, bool?) bool",
          "jsonb_path_match(jsonb, text, jsonb, bool?) bool",
          "@@(text, text) bool",
          "jsonb_path_query_first(jsonb, text, jsonb, bool?) jsonb",
          "jsonb_path_query_array(jsonb, text, jsonb, bool?) jsonb",
          "jsonb_path_query(jsonb, text, jsonb, bool?) jsonb",
          "regexp_instr(text, text, int4, int4, int4, text, int4) int4");

  private Unsupported() {}

  static void declare(Library library) {
    Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .split(NAMES)
        .forEach(name -> library.refuse(name + "(any?...) text"));
    OVERLOADS.forEach(library::refuse);
  }
}
