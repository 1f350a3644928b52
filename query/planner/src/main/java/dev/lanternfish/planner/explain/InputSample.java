package dev.lanternfish.planner.explain;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** Some of the different inputs of a call site, drawn evenly. There is at least one. */
public record InputSample(CallSite site, List<SqlType> types, List<List<?>> arguments) {}
