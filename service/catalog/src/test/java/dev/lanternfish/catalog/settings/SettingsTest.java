package dev.lanternfish.catalog.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.ModelSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  @ParameterizedTest
  @CsvSource({
    "statement_timeout, 1500, 1500ms",
    "statement_timeout, 120s, 2min",
    "statement_timeout, 0.5 h, 30min",
    "model_cache, FALSE, off",
    "model_error_policy, NULL, null",
    "max_model_cost, 1e3, 1000",
    "max_model_calls, None, none",
    "timezone, europe/paris, Europe/Paris",
    "timezone, 5.5, UTC-05:30",
    "client_encoding, utf-8, UTF8",
  })
  void spellsAValueAsShowWill(String name, String value, String shown) {
    assertThat(Setting.named(name).parse(value)).isEqualTo(shown);
  }

  @ParameterizedTest
  @CsvSource({
    "statement_timeout, -1, 22023",
    "statement_timeout, 999999999999d, 22023",
    "model_sub_batch, 0, 22023",
    "max_model_cost, NaN, 22023",
    "max_model_calls, 1.5, 22023",
    "timezone, 99, 22023",
    "timezone, Mars/Olympus, 22023",
    "client_encoding, LATIN1, 0A000",
    "datestyle, German, 0A000",
    "standard_conforming_strings, off, 0A000",
    "server_version, 9, 55P02",
    "unknown, 1, 42704",
  })
  void refusesWhatItCannotHonour(String name, String value, String state) {
    assertThatThrownBy(() -> Setting.named(name).parse(value))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state().code()).isEqualTo(state));
  }

  @Test
  void aResumedJobTakesOnlyThePolicyAndBudgets() {
    Settings submitted =
        Settings.DEFAULT.with(Setting.MAX_MODEL_CALLS, "5").with(Setting.MODEL_CACHE, "off");
    Settings resuming =
        Settings.DEFAULT
            .with(Setting.MAX_MODEL_CALLS, "none")
            .with(Setting.MODEL_ERROR_POLICY, "null")
            .with(Setting.MODEL_HEDGING, "off");
    assertThat(submitted.withPolicyAndBudgetsOf(resuming).models())
        .isEqualTo(
            new ModelSettings(
                ModelSettings.ErrorPolicy.NULL,
                ModelSettings.Cache.OFF,
                ModelSettings.Hedging.ON,
                16,
                ModelSettings.Budget.UNLIMITED));
  }
}
