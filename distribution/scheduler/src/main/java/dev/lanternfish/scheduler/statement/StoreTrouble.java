package dev.lanternfish.scheduler.statement;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether, and why, the store holds up a staged statement. The statement's lock guards it.
 */
final class StoreTrouble {
  private static final Duration NOTABLE_SILENCE = Duration.ofSeconds(3);

  /** What the last piece failed with, until a later one has advanced. */
  private @Nullable String failure;

  private long failedNanos;

  void pieceFailed(String message) {
    failure = message;
    failedNanos = System.nanoTime();
  }

  void pieceFinished() {
    failure = null;
  }

  Optional<String> describe(
      List<OpenPiece> open,
      Duration ownSilence,
      @Nullable Recorder recorder,
      @Nullable Checkpoints checkpoints) {
    if (open.stream()
        .filter(piece -> piece.startNanos - failedNanos > 0)
        .anyMatch(
            piece -> piece.report().filter(task -> task.funnel().hasAdvanced()).isPresent())) {
      failure = null;
    }
    boolean silent =
        Stream.concat(
                open.stream().map(piece -> piece.placement.report().storeSilence()),
                Stream.of(ownSilence))
            .anyMatch(silence -> silence.compareTo(NOTABLE_SILENCE) > 0);
    return Optional.ofNullable(failure)
        .or(() -> recorder == null ? Optional.empty() : recorder.trouble())
        .or(() -> Optional.of("it does not answer").filter(_ -> silent))
        .or(
            () ->
                Optional.ofNullable(checkpoints)
                    .filter(saves -> saves.savingFor().compareTo(NOTABLE_SILENCE) > 0)
                    .map(_ -> "it has not taken the outcomes of the model calls"));
  }
}
