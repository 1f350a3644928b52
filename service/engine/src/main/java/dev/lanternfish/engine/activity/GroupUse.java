package dev.lanternfish.engine.activity;

/**
 * A resource group's statements and jobs that have not ended.
 *
 * @param large those of the running ones that count towards {@code max_running}
 * @param processorSeconds what all of them have used so far, as with {@code calls}
 */
public record GroupUse(
    String group, int running, int large, int queued, double processorSeconds, long calls) {
  public static GroupUse none(String group) {
    return new GroupUse(group, 0, 0, 0, 0, 0);
  }

  GroupUse plus(GroupUse more) {
    return new GroupUse(
        group,
        running + more.running,
        large + more.large,
        queued + more.queued,
        processorSeconds + more.processorSeconds,
        calls + more.calls);
  }
}
