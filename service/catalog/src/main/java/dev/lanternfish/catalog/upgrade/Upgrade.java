package dev.lanternfish.catalog.upgrade;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.Tables;
import java.util.List;

/**
 * The steps that bring an older catalog to today's format. They are committed as one entry when a
 * coordinator first opens the store, and applied in memory to a backup that is restored and to each
 * earlier version that a job reads. A step reads old entries as {@code ObjectNode}, since today's
 * records may no longer fit them.
 */
public final class Upgrade {
  /** This key stands until a coordinator has taken the last steps, which need to bind SQL. */
  public static final String UNFINISHED = "upgrade/unfinished";

  /** This one stands until each namespace of answers has a manifest that names all its files. */
  public static final String UNNAMED_ANSWERS = "upgrade/unnamed-answers";

  private static final List<Migration> TO_FORMAT_2 =
      List.of(Retention::upgrade, ModelUpgrade::changeOf);

  private static final List<Migration> TO_FORMAT_3 =
      List.of(
          ErasureUpgrade::changeOf,
          UsageUpgrade::changeOf,
          JobUpgrade::changeOf,
          _ -> Change.NONE.put(UNFINISHED, true));

  private static final List<Migration> TO_FORMAT_4 =
      List.of(
          OwnersUpgrade::changeOf,
          VolatilityUpgrade::changeOf,
          ProvenanceUpgrade::changeOf,
          _ -> Change.NONE.put(UNFINISHED, true));

  private static final List<Migration> TO_FORMAT_5 =
      List.of(
          SharingUpgrade::changeOf,
          LakeUpgrade::changeOf,
          RandomAnswersUpgrade::changeOf,
          _ -> Change.NONE.put(UNNAMED_ANSWERS, true));

  private static final List<Migration> TO_FORMAT_6 =
      List.of(RandomAnswersUpgrade::noteJobsOfFormat5);

  public static final Migration STEPS =
      Migration.of(
          List.of(
              Migration.toFormat(2, TO_FORMAT_2),
              Migration.toFormat(3, TO_FORMAT_3),
              Migration.toFormat(4, TO_FORMAT_4),
              Migration.toFormat(5, TO_FORMAT_5),
              Migration.toFormat(6, TO_FORMAT_6)));

  private Upgrade() {}

  /** For a store that is upgraded where it is, which a copy must not be. */
  public static Migration of(ObjectStore store) {
    return old -> {
      Tables.requireOwnFiles(old, store);
      return STEPS.changeOf(old);
    };
  }
}
