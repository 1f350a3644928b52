package dev.lanternfish.catalog.settings;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.planner.Planner;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The settings that SET and SHOW know. A setting without a parser cannot be changed. */
public enum Setting {

  /**
   * 'null' lets a statement finish though some rows fail. It is off, since those NULLs are easy to
   * miss. Turn it on for large jobs over texts that may be bad. Its gain was not measured, and it
   * has no journal entry.
   */
  MODEL_ERROR_POLICY("model_error_policy", "error", SettingValues.oneOf("error", "null")),

  /**
   * 'only' reads stored answers and buys none. It is off, since every other row is NULL. Turn it on
   * to look at answers at no cost. Its gain was not measured; see
   * journal/explain-stored-answers.md.
   */
  MODEL_CACHE("model_cache", "on", SettingValues.onOffOr("only")),
  MODEL_HEDGING("model_hedging", "on", SettingValues.onOffOr("eager")),
  MODEL_SEARCH_ORDER("model_search_order", "learned", SettingValues.oneOf("learned", "plain")),
  MODEL_SUB_BATCH("model_sub_batch", "16", SettingValues.integer(1, 65_536)),

  /** Whether a repeated query may get an earlier result. See journal/result-cache.md. */
  RESULT_CACHE("result_cache", "on", SettingValues::onOff),

  /** Whether each statement ends with a notice of where its time went. */
  REPORT_TIME("report_time", "off", SettingValues::onOff),

  /**
   * This and the next two bound one statement's bill. They are off, since no figure fits all
   * statements. Set them for new queries and unattended jobs. What they save was not measured, and
   * requests slow down near a budget's end: see journal/hedging.md.
   */
  MAX_MODEL_CALLS("max_model_calls", "none", SettingValues.orNone(SettingValues.count())),
  MAX_MODEL_TOKENS("max_model_tokens", "none", SettingValues.orNone(SettingValues.count())),
  MAX_MODEL_COST("max_model_cost", "none", SettingValues.orNone(SettingValues::amount)),

  /**
   * Fails a statement that would keep too many NULLs. It is off, since the share to expect depends
   * on the texts. Set it wherever the 'null' policy runs unattended. Its gain was not measured, and
   * it has no journal entry.
   */
  MAX_MODEL_FAILURE_RATE(
      "max_model_failure_rate", "none", SettingValues.orNone(SettingValues::share)),
  /**
   * Below 1, searches and similarity joins use vector indexes, which makes them many times faster.
   * It is off, since they then miss some neighbours. Lower it where an exact search is too slow.
   * See journal/vector-index.md.
   */
  VECTOR_RECALL("vector_recall", "1", SettingValues::positiveShare),
  SMALL_TABLE_ROWS(
      "small_table_rows",
      String.valueOf(Planner.SMALL_TABLE_ROWS),
      SettingValues.integer(0, 1_000_000)),

  /**
   * Ends a statement that runs too long. It is off, as in PostgreSQL, since model calls can rightly
   * take hours. Set it for dashboards. Its gain was not measured, and it has no journal entry.
   */
  STATEMENT_TIMEOUT("statement_timeout", "0", SettingValues::duration),
  PROGRESS_INTERVAL("progress_interval", "10s", SettingValues::duration),

  /**
   * Gains nothing, since nothing takes a lock. There is no reason to set it, and no journal entry.
   */
  LOCK_TIMEOUT("lock_timeout", "0", SettingValues::duration),
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT(
      "idle_in_transaction_session_timeout", "10min", SettingValues::duration),

  /**
   * Gains nothing, since there is no compiler, but asyncpg turns it off before it looks up a type.
   * There is no reason to turn it on, and no journal entry.
   */
  JIT("jit", "off", SettingValues::onOff),
  PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", SettingValues.only("scram-sha-256")),
  SEARCH_PATH("search_path", "\"$user\", public", SearchPath::parse),
  QUERY_TAG("query_tag", "", UnaryOperator.identity()),
  APPLICATION_NAME("application_name", "", UnaryOperator.identity()),
  TIME_ZONE("TimeZone", "UTC", SettingValues::timeZone),
  CLIENT_ENCODING("client_encoding", "UTF8", SettingValues::encoding),
  DATE_STYLE("DateStyle", "ISO, MDY", SettingValues::dateStyle),
  INTERVAL_STYLE("IntervalStyle", "postgres", SettingValues.only("postgres")),
  BYTEA_OUTPUT("bytea_output", "hex", SettingValues.only("hex")),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", SettingValues.only("1", "2", "3")),
  STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", SettingValues.only("on")),
  CLIENT_MIN_MESSAGES(
      "client_min_messages",
      "notice",
      SettingValues.oneOf(
          "debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error")),
  DEFAULT_TRANSACTION_ISOLATION(
      "default_transaction_isolation", "read committed", SettingValues::isolation),

  /**
   * Guards a session against writing by mistake. It is off, since analysts write tables. Turn it on
   * for reporting tools. Its gain was not measured, and it has no journal entry.
   */
  DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", SettingValues::onOff),
  TRANSACTION_ISOLATION("transaction_isolation", "read committed", null),
  TRANSACTION_READ_ONLY("transaction_read_only", "off", null),
  SERVER_VERSION("server_version", "15.0", null),
  SERVER_VERSION_NUM("server_version_num", "150000", null),
  SERVER_ENCODING("server_encoding", "UTF8", null),
  INTEGER_DATETIMES("integer_datetimes", "on", null),
  LC_COLLATE("lc_collate", "C", null),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", null),
  DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "iceberg", null),
  MAX_INDEX_KEYS("max_index_keys", "32", null),
  IN_HOT_STANDBY("in_hot_standby", "off", null),
  IS_SUPERUSER("is_superuser", "off", null),
  SESSION_AUTHORIZATION("session_authorization", "", null),
  /** Only SET ROLE changes it, since that checks the membership. */
  ROLE("role", Setting.NO_ROLE, null);

  public static final String NO_ROLE = "none";

  /** Those that a client is told about whenever they change. */
  public static final List<Setting> REPORTED =
      List.of(
          APPLICATION_NAME,
          TIME_ZONE,
          CLIENT_ENCODING,
          DATE_STYLE,
          INTERVAL_STYLE,
          STANDARD_CONFORMING_STRINGS,
          DEFAULT_TRANSACTION_READ_ONLY,
          SERVER_VERSION,
          SERVER_ENCODING,
          INTEGER_DATETIMES,
          IN_HOT_STANDBY,
          IS_SUPERUSER,
          SESSION_AUTHORIZATION);

  /** PostgreSQL's better-known knobs and its custom settings: missing here, and not misspelled. */
  private static final Pattern POSTGRES_TUNING =
      Pattern.compile(
          "(?i)(maintenance_)?work_mem|enable_\\w+|max_parallel_\\w+|\\w+_page_cost|synchronous_commit"
              + "|check_function_bodies|xmloption|default_tablespace|\\w+\\.\\w+");

  private final String sqlName;
  private final String defaultValue;
  private final @Nullable UnaryOperator<String> parser;

  Setting(String sqlName, String defaultValue, @Nullable UnaryOperator<String> parser) {
    this.sqlName = sqlName;
    this.defaultValue = defaultValue;
    this.parser = parser;
  }

  public static Optional<Setting> find(String name) {
    return Arrays.stream(values())
        .filter(setting -> setting.sqlName.equalsIgnoreCase(name))
        .findFirst();
  }

  public static Setting named(String name) {
    return find(name)
        .orElseThrow(
            () ->
                POSTGRES_TUNING.matcher(name).matches()
                    ? SqlException.unsupported("the setting " + name)
                    : new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "unrecognized configuration parameter \"" + name + "\""));
  }

  public String sqlName() {
    return sqlName;
  }

  String defaultValue() {
    return defaultValue;
  }

  /** Checks a value, and spells it as SHOW will. */
  public String parse(String value) {
    try {
      return requireChangeable().apply(value);
    } catch (UnsupportedOperationException e) {
      throw SqlException.unsupported("setting " + sqlName + " to " + e.getMessage());
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\" (%s)"
              .formatted(sqlName, value, e.getMessage()));
    }
  }

  /** Returns the setting's parser. */
  public UnaryOperator<String> requireChangeable() {
    if (this == ROLE) {
      throw SqlException.unsupported("choosing a role other than with SET ROLE");
    }
    if (parser == null) {
      throw new SqlException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + sqlName + "\" cannot be changed");
    }
    return parser;
  }
}
