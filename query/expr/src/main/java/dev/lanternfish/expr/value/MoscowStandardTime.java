package dev.lanternfish.expr.value;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** MSK, which never had summer time but was an hour later from 2011 to 2014. */
final class MoscowStandardTime extends ZoneRulesProvider {
  private static final String ID = "MSK";
  private static final ZoneOffset USUAL = ZoneOffset.ofHours(3);
  private static final ZoneOffset LATER = ZoneOffset.ofHours(4);
  private static final List<ZoneOffsetTransition> CHANGES =
      List.of(
          ZoneOffsetTransition.of(LocalDateTime.of(2011, 3, 27, 2, 0), USUAL, LATER),
          ZoneOffsetTransition.of(LocalDateTime.of(2014, 10, 26, 2, 0), LATER, USUAL));
  private static final ZoneRules RULES = ZoneRules.of(USUAL, USUAL, CHANGES, CHANGES, List.of());

  @SuppressWarnings("InvalidZoneId")
  static ZoneId register() {
    registerProvider(new MoscowStandardTime());
    return ZoneId.of(ID);
  }

  static boolean is(ZoneId zone) {
    return zone.getId().equals(ID);
  }

  @Override
  protected Set<String> provideZoneIds() {
    return Set.of(ID);
  }

  @Override
  protected ZoneRules provideRules(String zone, boolean forCaching) {
    return RULES;
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zone) {
    return new TreeMap<>(Map.of("1", RULES));
  }
}
