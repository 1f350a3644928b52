package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.CallSite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A model call for each row that needs it. It adds two columns: the answer, and as text why the
 * call failed. Both are NULL, and no call is made, if the guard is not true or any argument is
 * NULL. The arguments are evaluated only for rows that pass the guard. A row failure fails the
 * statement or gives a NULL answer and the reason, as the error policy says.
 *
 * @param guard null if every row needs the call
 */
public record Ask(CallSite site, @Nullable Expr guard, List<Expr> arguments) {}
