package dev.lanternfish.engine.activity;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What came of a call site's {@code agreement}.
 *
 * @param id of the stored proxy, once there is one
 * @param fallback why the model is asked about every row
 * @param unpromisedLabels those too rare for {@code label_agreement}
 */
public record ProxyUse(
    @Nullable String id,
    @Nullable String fallback,
    List<String> unpromisedLabels,
    @Nullable Integer auditedRows,
    @Nullable Integer auditErrors) {
  public static final ProxyUse NONE = new ProxyUse(null, null, List.of(), null, null);

  /** One call site's, as it stands. The passes that serve the site share it. */
  public static final class Holder {
    /** Only the statement's thread changes it. */
    private volatile ProxyUse use = NONE;

    public void found(String id, List<String> unpromisedLabels) {
      use = new ProxyUse(id, null, unpromisedLabels, null, null);
    }

    public void audited(int rows, int errors) {
      ProxyUse old = use;
      use = new ProxyUse(old.id, old.fallback, old.unpromisedLabels, rows, errors);
    }

    public void fellBack(String reason) {
      ProxyUse old = use;
      use = new ProxyUse(old.id, reason, List.of(), old.auditedRows, old.auditErrors);
    }

    ProxyUse get() {
      return use;
    }
  }
}
