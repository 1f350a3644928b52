package dev.lanternfish.catalog.settings;

import com.google.common.collect.Maps;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.expr.value.Zones;
import java.time.Duration;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** An immutable set of values, in which a setting that is absent has its default. */
public record Settings(Map<Setting, String> values) {
  public static final Settings DEFAULT = new Settings(Map.of());

  /** The settings that a resumed job takes from the session that resumes it. */
  private static final List<Setting> POLICY_AND_BUDGETS =
      List.of(
          Setting.MODEL_ERROR_POLICY,
          Setting.MAX_MODEL_FAILURE_RATE,
          Setting.MAX_MODEL_CALLS,
          Setting.MAX_MODEL_TOKENS,
          Setting.MAX_MODEL_COST);

  public String get(Setting setting) {
    return values.getOrDefault(setting, setting.defaultValue());
  }

  /** The value must come from {@link Setting#parse}, or from the server. */
  public Settings with(Setting setting, String value) {
    Map<Setting, String> changed = new TreeMap<>(values);
    changed.put(setting, value);
    return new Settings(changed);
  }

  public Settings without(Setting setting) {
    return only(other -> other != setting);
  }

  /** These, overridden by whatever the others set. */
  public Settings withAll(Settings others) {
    Map<Setting, String> changed = new TreeMap<>(values);
    changed.putAll(others.values);
    return new Settings(changed);
  }

  public Settings only(Predicate<Setting> kept) {
    return new Settings(new TreeMap<>(Maps.filterKeys(values, kept::test)));
  }

  /** Keeps each one that the others do not set. */
  public Settings withPolicyAndBudgetsOf(Settings other) {
    return withAll(other.only(POLICY_AND_BUDGETS::contains));
  }

  public boolean isOn(Setting setting) {
    return get(setting).equals("on");
  }

  /** Zero means that the setting is off. */
  public Duration duration(Setting setting) {
    return Quantities.duration(get(setting), ChronoUnit.MILLIS);
  }

  public ZoneId timeZone() {
    return Zones.resolve(get(Setting.TIME_ZONE));
  }

  /** The schemas of {@code search_path}, whether they exist or not. */
  public List<String> searchPath(String user) {
    return SearchPath.schemas(get(Setting.SEARCH_PATH)).stream()
        .map(name -> name.equals("$user") ? user : name)
        .toList();
  }

  public ModelSettings models() {
    var unlimited = ModelSettings.Budget.UNLIMITED;
    return new ModelSettings(
        ModelSettings.ErrorPolicy.valueOf(get(Setting.MODEL_ERROR_POLICY).toUpperCase(Locale.ROOT)),
        ModelSettings.Cache.valueOf(get(Setting.MODEL_CACHE).toUpperCase(Locale.ROOT)),
        ModelSettings.Hedging.valueOf(get(Setting.MODEL_HEDGING).toUpperCase(Locale.ROOT)),
        Integer.parseInt(get(Setting.MODEL_SUB_BATCH)),
        new ModelSettings.Budget(
            limit(Setting.MAX_MODEL_CALLS).map(Long::valueOf).orElse(unlimited.calls()),
            limit(Setting.MAX_MODEL_TOKENS).map(Long::valueOf).orElse(unlimited.tokens()),
            limit(Setting.MAX_MODEL_COST).map(Double::valueOf).orElse(unlimited.cost())));
  }

  public double maxFailureRate() {
    return limit(Setting.MAX_MODEL_FAILURE_RATE).map(Double::valueOf).orElse(1.0);
  }

  private Optional<String> limit(Setting setting) {
    return Optional.of(get(setting)).filter(value -> !value.equals(SettingValues.NONE));
  }
}
