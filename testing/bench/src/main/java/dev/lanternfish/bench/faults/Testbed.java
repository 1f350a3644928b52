package dev.lanternfish.bench.faults;

import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.fakemodel.FakeModelClient;
import org.jspecify.annotations.Nullable;

/** What the check can break on one machine. */
record Testbed(
    LocalCluster cluster,
    FakeModelClient gateway,
    @Nullable Network network,
    @Nullable StoreNodes store) {}
