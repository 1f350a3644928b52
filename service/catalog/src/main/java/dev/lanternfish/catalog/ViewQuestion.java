package dev.lanternfish.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.KeyPart;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.tables.TableName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call of a materialized view, as its last refresh made it.
 *
 * @param columns the view's columns that show its answer
 * @param written a hash of its text in the query
 * @param identity a hash of its model and its question, which is equal while its answers apply
 * @param draw null unless its answers are random
 * @param asked null unless KEEP ANSWERS could keep its answers
 * @param kept null unless some of its texts keep their answers to an earlier question
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ViewQuestion(
    ModelFunction function,
    List<String> columns,
    String written,
    String identity,
    @Nullable Draw draw,
    @Nullable Asked asked,
    @Nullable Kept kept) {

  /**
   * @param occurrence its number in the query's text
   * @param number the one in its answers' keys, which an earlier text may have given it
   * @param call null if 0.6.0 made the refresh
   * @param keys what the keys of its answers are made of. Null in that case too, and while some of
   *     its answers have no key
   * @param hasFiles whether the store then had any file of the view's answers from its model
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Draw(
      int occurrence,
      int number,
      @Nullable RandomCall call,
      @Nullable List<List<KeyPart>> keys,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasFiles) {
    public Draw withKeys(@Nullable List<List<KeyPart>> layouts) {
      return new Draw(occurrence, number, call, layouts, hasFiles);
    }

    public Draw withFiles(boolean any) {
      return new Draw(occurrence, number, call, keys, any);
    }
  }

  /**
   * What tells a random call from the others of its view, however the query is written.
   *
   * @param model a hash of its function, and of the options of its model that decide an answer
   * @param form a hash of its arguments, whichever columns they read
   * @param inputs the stored columns that they read
   * @param columns the view's columns that its answer reaches, through any expression
   * @param rows a hash of the tables and conditions below it
   * @param uses a hash of the expressions that it stands in
   * @param beside hashes of the other columns of its select list
   */
  public record RandomCall(
      String model,
      String form,
      List<String> inputs,
      List<String> columns,
      String rows,
      String uses,
      List<String> beside) {
    public boolean asksLike(RandomCall other) {
      return form.equals(other.form) && readsLike(other);
    }

    /** Whether it asks the same model about some of the same stored columns. */
    public boolean readsLike(RandomCall other) {
      return model.equals(other.model)
          && (inputs.equals(other.inputs) || !Collections.disjoint(inputs, other.inputs));
    }
  }

  /**
   * All that it takes to find its answers again.
   *
   * @param place which of a row's digests is that of its text
   * @param origin the model's first generation, which a later model of that name does not have
   * @param options the model's
   * @param arguments those after its text
   */
  public record Asked(
      int place,
      String model,
      long origin,
      Map<String, String> options,
      List<Expr.Constant> arguments) {}

  /**
   * @param table has the answers, by the digests of their texts
   * @param models those that gave them
   */
  public record Kept(TableName table, List<String> models) {}

  public static List<TableName> tablesOf(List<ViewQuestion> questions) {
    return questions.stream()
        .flatMap(each -> Stream.ofNullable(each.kept))
        .map(Kept::table)
        .distinct()
        .toList();
  }

  public ViewQuestion withDraw(Draw other) {
    return new ViewQuestion(function, columns, written, identity, other, asked, kept);
  }

  public ViewQuestion keeping(@Nullable Kept answers) {
    return new ViewQuestion(function, columns, written, identity, draw, asked, answers);
  }
}
