package dev.lanternfish.engine.proxy;

import com.google.errorprone.annotations.FormatMethod;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.engine.activity.ProxyUse;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.SampleSize;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** What a statement tells of its proxies, in notices and in {@code system.call_sites}. */
final class ProxyReport {
  private final Consumer<String> remarks;
  private final Map<Integer, ProxyUse.Holder> uses = new HashMap<>();

  /** False if a view hides how many rows there are, which any figure here would tell. */
  private final boolean showsRows;

  private final Set<String> named = new HashSet<>();

  ProxyReport(Consumer<String> remarks, boolean showsRows) {
    this.showsRows = showsRows;
    this.remarks = remarks;
  }

  Map<Integer, ProxyUse.Holder> uses() {
    return Map.copyOf(uses);
  }

  ProxyUse.Holder use(ProxySite site) {
    return use(site.site().id());
  }

  private ProxyUse.Holder use(int site) {
    return uses.computeIfAbsent(site, _ -> new ProxyUse.Holder());
  }

  /** Counts the calls that decide a sample's rows as their own sites'. */
  Purpose drawing(ProxySite.Eligible site) {
    List<Integer> earlier = site.earlierSites();
    return new Purpose(
        Purpose.Kind.SAMPLE,
        earlier.stream().collect(Collectors.toMap(earlier::indexOf, this::use)));
  }

  void tooFew(ProxySite site) {
    asksAll(
        site, String.format(Locale.ROOT, "fewer than %,d rows reach it", SampleSize.FEWEST_ROWS));
  }

  void asksAll(ProxySite site, String reason) {
    use(site).fellBack(reason);
    remark(site, "the model is asked about every row, since %s", reason);
  }

  @FormatMethod
  void remark(ProxySite site, String format, Object... values) {
    if (showsRows) {
      remarks.accept(name(site) + ": " + String.format(Locale.ROOT, format, values));
    } else if (named.add(name(site))) {
      remarks.accept(name(site) + ": a proxy may answer for the model, within its agreement");
    }
  }

  static String name(ProxySite proxied) {
    CallSite site = proxied.site();
    return site.function().sqlName() + " #" + site.id();
  }
}
