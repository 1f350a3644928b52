package dev.lanternfish.cli.local;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import org.jspecify.annotations.Nullable;

/** One entry of {@code cluster status}. A node that is down has no pid and no HTTP port. */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record NodeStatus(
    String name,
    String role,
    @Nullable Long pid,
    boolean up,
    String dir,
    @Nullable Integer sqlPort,
    @Nullable Integer httpPort) {}
