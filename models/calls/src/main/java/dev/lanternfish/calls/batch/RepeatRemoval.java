package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Provider;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes out of a survey's files the inputs that two owners have listed. It reads only their keys,
 * and rewrites only the files that have a repeat.
 *
 * @param models by call site, as the requests are worded
 */
public record RepeatRemoval(
    Deferral.Survey survey, Map<Integer, Model> models, List<Listing> listings) {
  public static final Method<RepeatRemoval, BatchFile[]> RUN =
      new Method<>(
          "batches.remove-repeats", RepeatRemoval.class, BatchFile[].class, Duration.ofHours(1));

  /** Blocks. The files that it is given stay as they are, so it can be run again. */
  public BatchFile[] run(ObjectStore store) {
    Set<Integer> moved = Listing.sharedShards(listings);
    // A set for each shard would be too many, and one for all could fill up.
    Map<Integer, SeenKeys> seen = new HashMap<>();
    List<BatchFile> files = new ArrayList<>();
    for (Listing listing :
        listings.stream().sorted(Comparator.comparingLong(Listing::inputs).reversed()).toList()) {
      for (BatchFile file : listing.files()) {
        Set<CallKey> repeats = new HashSet<>();
        for (CallKey key : BatchKeys.read(store, file)) {
          if (moved.contains(key.shard())) {
            SeenKeys earlier =
                seen.computeIfAbsent(key.shard() % listings.size(), _ -> new SeenKeys());
            if (earlier.contains(key)) {
              repeats.add(key);
            } else {
              earlier.add(key);
            }
          }
        }
        files.addAll(
            without(repeats, file, requireNonNull(models.get(file.site())), survey, store));
      }
    }
    return files.toArray(BatchFile[]::new);
  }

  static List<BatchFile> without(
      Set<CallKey> repeats,
      BatchFile file,
      Model model,
      Deferral.Survey survey,
      ObjectStore store) {
    if (repeats.isEmpty()) {
      return List.of(file);
    }
    Provider provider = Providers.create();
    Map<Question, Prompt> prompts = new HashMap<>();
    var writer = new BatchWriter(store, survey, file.site(), model);
    try {
      BatchLines.read(
          store,
          file,
          (line, _) -> {
            Prompt prompt =
                prompts.computeIfAbsent(line.question(), asked -> provider.prompt(model, asked));
            line.without(repeats, prompt).ifPresent(rest -> writer.add(rest, rest.load(prompt)));
          });
      return writer.finish();
    } finally {
      writer.close();
    }
  }
}
