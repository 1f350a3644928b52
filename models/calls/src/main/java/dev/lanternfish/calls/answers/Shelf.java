package dev.lanternfish.calls.answers;

import dev.lanternfish.cluster.Deal;
import dev.lanternfish.core.model.Model;
import java.util.HexFormat;

/** The answers of one generation of one model, which are loaded and erased together. */
public record Shelf(long id, String gateway) {
  static final String ROOT = "answers/v1/";

  public static Shelf of(Model model) {
    return new Shelf(
        Deal.hash(model.cacheGeneration() + " " + model.name()), model.gateway().name());
  }

  /** Where a shelf's segments are in the store. */
  static String prefix(long id) {
    return ROOT + hex(id) + "/";
  }

  static String hex(long id) {
    return HexFormat.of().toHexDigits(id);
  }
}
