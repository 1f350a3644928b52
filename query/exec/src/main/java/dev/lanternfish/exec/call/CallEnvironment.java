package dev.lanternfish.exec.call;

import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.proxy.ProxyCache;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a task's call operators need from outside.
 *
 * @param callers gives each operator a caller, which it closes
 * @param tasks how many tasks run the same fragment, and so share its work
 * @param slack how many rows more than are wanted a model predicate may have undecided
 * @param demand how many of a node's rows the client has asked for
 * @param firstInputs for the calls that a replay can give the same rows first
 */
public record CallEnvironment(
    Supplier<ModelCaller> callers,
    int tasks,
    long slack,
    Function<ModelCall, ClientDemand> demand,
    Map<ModelCall, FirstInput> firstInputs,
    SearchOrder searchOrder,
    ProxyCache proxies,
    CallCounters counters) {}
