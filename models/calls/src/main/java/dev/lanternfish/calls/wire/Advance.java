package dev.lanternfish.calls.wire;

import dev.lanternfish.cluster.StatementLeases.Voucher;
import org.jspecify.annotations.Nullable;

/**
 * What an owner would otherwise ask a statement's coordinator before its first request. A
 * coordinator gives one only for a statement that no budget or daily limit binds.
 *
 * @param voucher null if the owner must ask for the lease all the same
 * @param underLimit whether the statement has a LIMIT, whose calls are counted
 * @param hedgeAfterMillis the age at which to ask for a hedge, or 0 if that is not known
 */
public record Advance(@Nullable Voucher voucher, boolean underLimit, long hedgeAfterMillis) {}
