package dev.lanternfish.engine.upgrade;

import dev.lanternfish.calls.answers.AnswerFiles;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.store.catalog.Change;

/**
 * Ends an {@link Upgrade} with the steps that bind SQL or read users' files. Those can fail for a
 * while, so they are repeated until all have succeeded, and then never run again.
 */
public final class LastSteps {
  private final Services services;

  public LastSteps(Services services) {
    this.services = services;
  }

  /** The quick step that must come before a job runs. */
  public void pinWhatJobsRead() {
    if (isUnfinished()) {
      OldJobs.pinTheirPast(services);
    }
  }

  /** Call it before anything is collected. */
  public void take() {
    completeDefinitions();
    nameAnswers();
  }

  /** Workers do not wait for this: they make a manifest from a listing where it lacks files. */
  private void nameAnswers() {
    if (services.catalog().cached().contains(Upgrade.UNNAMED_ANSWERS)) {
      AnswerFiles.recordEarlierFormats(services.storage().store());
      services.catalog().commit(_ -> Change.NONE.delete(Upgrade.UNNAMED_ANSWERS));
    }
  }

  private void completeDefinitions() {
    if (!isUnfinished()) {
      return;
    }
    boolean done = OldJobs.pinTheirPast(services);
    done &= OldJobs.noteTheirDrops(services);
    done &= OldDefinitions.complete(services);
    done &= services.tables().listOldColumns();
    if (done) {
      services.catalog().commit(_ -> Change.NONE.delete(Upgrade.UNFINISHED));
    }
  }

  private boolean isUnfinished() {
    return services.catalog().cached().get(Upgrade.UNFINISHED, Boolean.class).isPresent();
  }
}
