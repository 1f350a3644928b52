package dev.lanternfish.engine.write;

import dev.lanternfish.plan.ScanSource;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What other writers have done between a job's SUBMIT and the snapshot in which it now reads its
 * target.
 *
 * @param firstTarget the target as it was at SUBMIT
 * @param laterSources by the metadata location that each had at SUBMIT. Null if one of them cannot
 *     tell what it holds now, as when it has been replaced.
 * @param time read just after that snapshot
 */
public record ConcurrentChanges(
    ScanSource.Table firstTarget,
    @Nullable Map<String, ScanSource.Table> laterSources,
    Instant time) {}
