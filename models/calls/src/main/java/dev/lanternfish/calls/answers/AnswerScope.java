package dev.lanternfish.calls.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.statement.StatementContext;

/**
 * Says whose answers a statement uses. The scope is hashed into the keys of answers and of the
 * notes about them, so statements of different scopes meet neither in the store nor in flight.
 */
public final class AnswerScope {
  private AnswerScope() {}

  /**
   * The bytes to hash, which are a stored format. A materialized view keeps one scope whoever
   * refreshes it: its model's role, or else the user of its first refresh.
   */
  public static byte[] of(Model model, StatementContext statement) {
    Model.Sharing sharing = model.sharing();
    if (sharing.equals(Model.Sharing.ALL)) {
      return new byte[0];
    }
    boolean byRole =
        !sharing.equals(Model.Sharing.USER)
            && (model.common() != null || statement.models().roles().contains(sharing));
    return (byRole ? sharing.name() : "user " + statement.asker()).getBytes(UTF_8);
  }

  /**
   * Whether it is a refresh that also uses the model's common namespace. It must not if the view's
   * scope is not its user's, since the other answers of that scope are not for this user.
   */
  public static boolean reachesCommon(Model model, StatementContext statement) {
    Model.Sharing sharing = model.sharing();
    return model.common() != null
        && model.reuseAnswers()
        && (sharing.equals(Model.Sharing.ALL)
            || (sharing.equals(Model.Sharing.USER) && statement.models().answersOf() == null)
            || statement.models().roles().contains(sharing));
  }

  /** The key by which others may buy the same answer. Only a view's differs from its own. */
  public static CallKey sharedKey(Model model, StatementContext statement, CallKey key) {
    if (!reachesCommon(model, statement)) {
      return key;
    }
    long salt = CacheNamespace.salt(model);
    return CacheNamespace.of(model.inCommon()).turn(CacheNamespace.of(model).turn(key, salt), salt);
  }
}
