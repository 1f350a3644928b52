package dev.lanternfish.engine.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.lanternfish.expr.type.TypeNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The catalogs of what Lanternfish does not have, such as indexes. Clients join them all the same.
 */
final class AbsentObjects {
  private static final Pattern TABLE = Pattern.compile("(\\w+)\\.(\\w+)\\(([^)]*)\\)");

  private AbsentObjects() {}

  static List<BuiltInTable<?>> all() {
    List<BuiltInTable<?>> tables = new ArrayList<>();
    for (Matcher definition = TABLE.matcher(definitions()); definition.find(); ) {
      var table = new BuiltInTable<>(definition.group(1), definition.group(2), _ -> List.of());
      for (String group : Splitter.on(';').trimResults().split(definition.group(3))) {
        List<String> typeAndNames = Splitter.on(':').trimResults().splitToList(group);
        table.constant(
            TypeNames.resolve(typeAndNames.get(0), List.of()), null, typeAndNames.get(1));
      }
      tables.add(table);
    }
    return tables;
  }

  private static String definitions() {
    try {
      return Resources.toString(
          Resources.getResource(AbsentObjects.class, "absent-objects.txt"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
