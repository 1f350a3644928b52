package dev.lanternfish.calls.batch;

import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes one call site's requests to files that each fit in a batch. Its methods block. */
final class BatchWriter {
  private static final int BLOCK_BYTES = 1 << 20;

  /** Providers take 200 MB. Each line gains an envelope on its way. */
  private static final long MOST_BODY_BYTES = 150_000_000;

  private static final int BYTES_PER_TOKEN = 4;
  private static final int MOST_EMBEDDING_INPUTS = 50_000;

  /** So many batches fit in the provider's queue, so that one which stalls leaves room. */
  private static final int BATCHES_PER_QUEUE = 8;

  /** Providers limit the batches of an hour, so a small budget is not cut finer than this. */
  private static final int LEAST_REQUESTS_FOR_A_BUDGET = 50;

  private record Uploads(ObjectStore.Upload lines, ObjectStore.Upload keys) {}

  private final ObjectStore store;
  private final Deferral.Survey survey;
  private final int site;
  private final Model model;
  private final List<BatchFile> files = new ArrayList<>();
  private final List<BatchLine> block = new ArrayList<>();
  private long blockBytes;
  private @Nullable Uploads out;

  BatchWriter(ObjectStore store, Deferral.Survey survey, int site, Model model) {
    this.store = store;
    this.survey = survey;
    this.site = site;
    this.model = model;
  }

  void add(BatchLine line, TokenLoad load) {
    String operation = line.operation();
    int bodyBytes = line.body().length();
    var alone =
        new BatchFile(
            "",
            "",
            site,
            operation,
            line.keys().size(),
            Math.ceilDiv(bodyBytes, BYTES_PER_TOKEN),
            load.nominalInput(),
            load.cap(),
            load.worstCase(model, 0));
    if (out != null && !fits(files.getLast().plus(alone))) {
      endFile();
    }
    if (out == null) {
      if (files.size() == survey.mostFiles()) {
        return;
      }
      String id = UUID.randomUUID().toString();
      files.add(
          new BatchFile(id, survey.filePrefix() + id, site, operation, 0, 0, 0, 0, Amount.ZERO));
      out =
          new Uploads(
              store.create(files.getLast().key()), BatchKeys.create(store, files.getLast()));
    }
    files.add(files.removeLast().plus(alone));
    block.add(line);
    blockBytes += bodyBytes;
    if (blockBytes >= BLOCK_BYTES) {
      endBlock(out);
    }
  }

  List<BatchFile> finish() {
    endFile();
    return files;
  }

  /** Discards an unfinished file. */
  void close() {
    if (out != null) {
      out.lines.close();
      out.keys.close();
      out = null;
    }
  }

  private boolean fits(BatchFile file) {
    Gateway.Batching terms = model.gateway().batching();
    ModelSettings.Budget budget = survey.batchBudget();
    return file.requests() <= terms.maxRequests()
        && file.queueTokens() * BYTES_PER_TOKEN <= MOST_BODY_BYTES
        && terms.queueHolds(file.queueTokens() * BATCHES_PER_QUEUE)
        && (model.kind() == Model.Kind.CHAT || file.inputs() <= MOST_EMBEDDING_INPUTS)
        && (file.requests() <= LEAST_REQUESTS_FOR_A_BUDGET
            || file.worstCase().fits(new Amount(budget.calls(), budget.tokens(), budget.cost())));
  }

  private void endBlock(Uploads to) {
    BatchLines.write(block, to.lines);
    BatchKeys.write(block.stream().flatMap(line -> line.keys().stream()).toList(), to.keys);
    block.clear();
    blockBytes = 0;
  }

  private void endFile() {
    if (out != null) {
      endBlock(out);
      out.lines.finish();
      out.keys.finish();
      close();
    }
  }
}
