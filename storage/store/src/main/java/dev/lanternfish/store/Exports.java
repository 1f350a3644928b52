package dev.lanternfish.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes of users' files, which replace what is there. Each is finished through a token that
 * landing uses up, so no request that is late or repeated can write it a second time. Methods
 * block.
 */
public interface Exports {
  /**
   * An upload that has all its content. Any process can finish it.
   *
   * @param parts the store's marks of its parts
   */
  record Token(String id, List<String> parts) {}

  abstract class Upload extends ObjectStore.Upload {
    /** Has the store begin it, if it has not yet. */
    public abstract String id();

    /** Runs the check just before the one step that makes the file visible. */
    public abstract void finish(Runnable lastCheck);

    /** Stores all that was written, in place of {@link #finish}. Closing then leaves it there. */
    public abstract Token park();
  }

  Upload start(String key);

  /**
   * Fails if the store can tell, in the same step, that another writer has put other content under
   * the key. S3 can, and a directory cannot.
   *
   * @param replaced what {@link ObjectStore#stat} found, or null if it found nothing
   * @return false if it has been finished or discarded, maybe by this very request
   */
  boolean finish(String key, Token token, ObjectStore.@Nullable Listed replaced);

  /** Removes an upload, unless it has been finished or discarded. */
  void discard(String key, String id);
}
