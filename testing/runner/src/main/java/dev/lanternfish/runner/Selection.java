package dev.lanternfish.runner;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The tests that {@code -Dtest} names. It takes classes between commas, each with or without
 * methods, as in {@code QuotaTest,Dialect*#generated*+joins}.
 */
record Selection(String text) {
  static final Selection ALL = new Selection("*Test");

  boolean includes(TestClass testClass) {
    return entries().stream().anyMatch(entry -> entry.names(testClass));
  }

  /** A regular expression for the names of the class's methods that are to run. */
  String methodsOf(TestClass testClass) {
    return entries().stream()
        .filter(entry -> entry.names(testClass))
        .flatMap(entry -> Arrays.stream(entry.methods.split("\\+")))
        .map(Selection::regex)
        .collect(joining("|"));
  }

  /** The entries that name none of these classes, and so are probably misspelled. */
  List<String> unknown(List<TestClass> classes) {
    return entries().stream()
        .filter(entry -> classes.stream().noneMatch(entry::names))
        .map(Entry::classes)
        .toList();
  }

  private record Entry(String classes, String methods) {
    boolean names(TestClass testClass) {
      return testClass.name().matches("(.*\\.)?" + regex(classes));
    }
  }

  private List<Entry> entries() {
    return Arrays.stream(text.split(","))
        .map(entry -> entry.strip().split("#", 2))
        .map(parts -> new Entry(parts[0], parts.length == 2 ? parts[1] : "*"))
        .toList();
  }

  private static String regex(String glob) {
    return Arrays.stream(glob.split("\\*", -1)).map(Pattern::quote).collect(joining("[^.]*"));
  }
}
