package dev.lanternfish.plan;

import dev.lanternfish.core.type.Column;
import java.util.List;

/**
 * The table that a {@link TableWrite} makes data files for. It need not be committed yet.
 *
 * @param descriptor what the writer needs beyond the columns, in a form that only it reads
 */
public record WriteTarget(String name, List<Column> columns, String descriptor) {}
