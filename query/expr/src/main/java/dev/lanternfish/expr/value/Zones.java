package dev.lanternfish.expr.value;

import com.google.common.base.Splitter;
import dev.lanternfish.core.SqlException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Time zones by the names that PostgreSQL knows, in any case. */
public final class Zones {
  private static final Pattern OFFSET =
      Pattern.compile("([a-z]{3,})?([+-])?(\\d{1,2}?)(?::?(\\d\\d)(?::(\\d\\d))?)?");
  private static final Pattern POSIX_RULES =
      Pattern.compile("(?i)[a-z]{3,}[+-]?[\\d:]+[a-z]{3}.*|<.+>.+");
  private static final Map<String, ZoneId> REGIONS =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toUnmodifiableMap(id -> id.toLowerCase(Locale.ROOT), ZoneId::of));
  private static final Map<String, ZoneId> NAMED = named();

  private Zones() {}

  /** A session's zone. Here CET is the zone with summer time, and not the offset of that name. */
  public static ZoneId resolve(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (REGIONS.containsKey(key) && !key.equals("utc")) {
      return REGIONS.get(key);
    }
    // These few abbreviations also name zones. IST, say, would leave the country to a guess.
    if (NAMED.containsKey(key) && !List.of("utc", "z", "est", "mst", "hst").contains(key)) {
      throw unknown();
    }
    return ofArgument(name);
  }

  /**
   * The zone of AT TIME ZONE, where an offset follows POSIX and so counts hours west of Greenwich.
   */
  public static ZoneId ofArgument(String name) {
    return find(name, true)
        .orElseThrow(
            () ->
                POSIX_RULES.matcher(name).matches()
                    ? SqlException.unsupported("a time zone in POSIX form with rules or brackets")
                    : unknown());
  }

  public static SqlException unknown() {
    return Errors.invalidParameter("time zone not recognized");
  }

  /** The zone at the end of a timestamp, where a bare offset counts hours east. */
  public static Optional<ZoneId> ofLiteral(String name) {
    return find(name, false);
  }

  /** Whether this names a place whose offset has changed, and is no abbreviation. */
  public static boolean needsDate(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    return REGIONS.get(key) instanceof ZoneId region
        && region.equals(NAMED.get(key))
        && !region.getRules().isFixedOffset();
  }

  private static Optional<ZoneId> find(String name, boolean posix) {
    String key = name.toLowerCase(Locale.ROOT);
    Matcher offset = OFFSET.matcher(key);
    if (NAMED.containsKey(key) || !offset.matches()) {
      return Optional.ofNullable(NAMED.get(key));
    }
    if ((posix || offset.group(1) != null) && offset.group(4) != null && !key.contains(":")) {
      return Optional.empty();
    }
    int seconds = 0;
    for (int group = 3; group <= 5; group++) {
      seconds =
          seconds * 60 + (offset.group(group) == null ? 0 : Integer.parseInt(offset.group(group)));
    }
    boolean west = "-".equals(offset.group(2)) != (posix || offset.group(1) != null);
    return seconds >= 16 * 3600
        ? Optional.empty()
        : Optional.of(ZoneOffset.ofTotalSeconds(west ? -seconds : seconds));
  }

  private static Map<String, ZoneId> named() {
    Map<String, ZoneId> zones = new HashMap<>(REGIONS);
    String abbreviations =
        "z=Z utc=Z gmt=Z wet=Z est=-05 edt=-04 cst=-06 cdt=-05 mst=-07 mdt=-06 pst=-08 pdt=-07 akst=-09 akdt=-08 hst=-10"
            + " ast=-04 adt=-03 bst=+01 cet=+01 cest=+02 eet=+02 eest=+03 ist=+02 hkt=+08 jst=+09 kst=+09 aest=+10 aedt=+11 nzst=+12 nzdt=+13"
            + " met=+01 mest=+02 awst=+08 acst=+09:30 acdt=+10:30 brt=-03 nst=-03:30 ndt=-02:30 wat=+01 sast=+02 eat=+03 idt=+03 pkt=+05 ict=+07 pht=+08";
    Splitter.on(' ')
        .withKeyValueSeparator('=')
        .split(abbreviations)
        .forEach((name, offset) -> zones.put(name, ZoneOffset.of(offset)));
    // These stand for whatever offset they had at the time.
    zones.put("sgt", ZoneId.of("Asia/Singapore"));
    zones.put("msk", MoscowStandardTime.register());
    return Map.copyOf(zones);
  }
}
