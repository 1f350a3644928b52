package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.ColumnSchema;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.PromptArgument;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@code ai_} functions. */
final class ModelCallBinder {
  private static final String MODEL_ARGUMENT = "model";
  private static final String CHOICES_ARGUMENT = "choices";
  private static final String ERROR = "ai_error";
  private static final String SOURCE = "ai_source";
  private static final String CONFIDENCE = "ai_confidence";
  private static final Set<String> ABOUT_A_CALL = Set.of(ERROR, SOURCE, CONFIDENCE);
  private static final Set<ModelFunction> RATED =
      Set.of(ModelFunction.CLASSIFY, ModelFunction.SENTIMENT, ModelFunction.FILTER);
  private static final String SIMILARITY = "ai_similarity";
  private static final String COUNT_TOKENS = "ai_count_tokens";
  private static final Map<String, ModelFunction> FUNCTIONS =
      Arrays.stream(ModelFunction.values())
          .collect(Collectors.toMap(ModelFunction::sqlName, function -> function));

  private final Scope scope;
  private final Typing typing;

  /**
   * Inside {@code ai_error} a call stands for the first one written like it, not a new random
   * answer.
   */
  private final boolean sharesRandomAnswer;

  ModelCallBinder(Scope scope) {
    this(scope, false);
  }

  private ModelCallBinder(Scope scope, boolean sharesRandomAnswer) {
    this.scope = scope;
    this.typing = scope.typing();
    this.sharesRandomAnswer = sharesRandomAnswer;
  }

  static boolean isModelFunction(String name) {
    return FUNCTIONS.containsKey(name)
        || ABOUT_A_CALL.contains(name)
        || Set.of(SIMILARITY, COUNT_TOKENS).contains(name);
  }

  Term bind(Call call) {
    ModelFunction function = FUNCTIONS.get(call.name());
    if (function == ModelFunction.GENERATE) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "ai_generate belongs in FROM, as in ai_generate(body, 'Read this.') AS x (topic text)");
    }
    checkNames(call, function);
    if (function == ModelFunction.AGGREGATE) {
      return aggregate(call);
    }
    CallBinder.checkPlain(call);
    if (function == ModelFunction.TRANSCRIBE) {
      Term input = AttachmentBinder.input(Terms.text(""), positional(call, function).getFirst());
      return answer(function, model(call, function.modelKind()), List.of(input));
    }
    if (function != null) {
      List<Term> arguments =
          PromptBinder.complete(call, function, positional(call, function), scope);
      return answer(call, function, arguments);
    }
    if (ABOUT_A_CALL.contains(call.name())
        && call.arguments().size() == 1
        && call.arguments().getFirst() instanceof Call inner
        && UserCallBinder.of(inner, scope).orElse(null) instanceof UserCallBinder own) {
      return own.bind(
          (body, inside) ->
              inside.bind(
                  new Call(call.function(), List.of(body), Map.of(), call.aggregation(), null)));
    }
    return switch (call.name()) {
      case ERROR -> error(call);
      case SOURCE -> source(call);
      case CONFIDENCE -> confidence(call);
      case SIMILARITY -> similarity(call);
      default -> countTokens(call);
    };
  }

  /** The JSON object that ai_generate's columns are read from. */
  Term generate(Call call, List<Column> columns) {
    ModelFunction function = ModelFunction.GENERATE;
    checkNames(call, function);
    Expression written = call.named().get(CHOICES_ARGUMENT);
    String choices =
        written == null ? null : typing.constantText(scope.bind(written), CHOICES_ARGUMENT);
    List<Term> schema =
        List.of(
            Terms.text(PromptArgument.SCHEMA.sqlName()),
            Terms.text(ColumnSchema.of(columns, choices == null ? "{}" : choices)));
    return answer(
        call,
        function,
        PromptBinder.complete(
            call, function, Terms.concat(positional(call, function), schema), scope));
  }

  private static void checkNames(Call call, @Nullable ModelFunction function) {
    for (String name : call.named().keySet()) {
      boolean known =
          switch (name) {
            case MODEL_ARGUMENT -> !ABOUT_A_CALL.contains(call.name());
            case AttachmentBinder.ARGUMENT ->
                function != null && function.modelKind() == Model.Kind.CHAT;
            case CHOICES_ARGUMENT -> function == ModelFunction.GENERATE;
            default ->
                AgreementBinder.takes(function, name)
                    || RecallBinder.takes(function, name)
                    || PromptBinder.takes(function, name);
          };
      if (!known) {
        throw new SqlException(
            SqlState.UNDEFINED_FUNCTION, call.name() + " has no argument named \"" + name + "\"");
      }
    }
  }

  /** A schema stands in place of ai_extract's fields. */
  private List<Term> positional(Call call, ModelFunction function) {
    List<Term> given = scope.bindAll(call.arguments());
    if (!call.named().containsKey(PromptArgument.SCHEMA.sqlName())) {
      return arguments(call, given, function.parameterTypes());
    }
    Term noFields = new Term.Literal(SqlType.arrayOf(SqlType.TEXT), List.of());
    return Terms.concat(arguments(call, given, List.of(SqlType.TEXT)), List.of(noFields));
  }

  private Term answer(Call call, ModelFunction function, List<Term> arguments) {
    Model model = model(call, function.modelKind());
    return call.named().containsKey(AttachmentBinder.ARGUMENT)
        ? answer(function, model.unpacked(), new AttachmentBinder(scope).attach(call, arguments))
        : numbered(
            RecallBinder.bind(
                call,
                new Term.ModelAnswer(
                    function, model, arguments, 0, AgreementBinder.bind(call, function, scope)),
                scope));
  }

  private Term answer(ModelFunction function, Model model, List<Term> arguments) {
    return numbered(new Term.ModelAnswer(function, model, arguments, 0, null));
  }

  private Term numbered(Term.ModelAnswer call) {
    if (call.model().reuseAnswers()) {
      return scope.findings().numbered(call);
    }
    Draws draws = scope.findings().draws();
    return sharesRandomAnswer ? draws.firstRandomAnswer(call) : draws.newRandomAnswer(call);
  }

  private Term error(Call call) {
    Term value = innerCall(call);
    if (!(value instanceof Term.ModelAnswer answer)) {
      return Terms.coalesce(value.arguments().stream().<Term>map(Term.ModelError::new).toList());
    }
    Term reason = new Term.ModelError(answer);
    return answer.agreement() == null && !answer.model().logprobs()
        ? reason
        : Terms.choose(List.of(Terms.isNull(answer), reason), Terms.nullOf(SqlType.TEXT));
  }

  private static Term markOf(Term value) {
    Term source =
        value instanceof Term.ModelAnswer answer
            ? Terms.coalesce(
                List.of(new Term.ModelError(answer), Terms.text(answer.model().source())))
            : Terms.text("model");
    return Terms.choose(
        List.of(Terms.not(Terms.isNull(value)), source), Terms.nullOf(SqlType.TEXT));
  }

  /**
   * Where an answer has a confidence, the mark of its source is followed by a space and the number.
   * A proxy's mark has none.
   */
  private Term confidence(Call call) {
    if (!(innerCall(call) instanceof Term.ModelAnswer answer)
        || !RATED.contains(answer.function())) {
      throw SqlException.unsupported(
          "ai_confidence of anything but ai_classify, ai_sentiment or ai_filter");
    }
    if (!answer.model().logprobs() && !typing.isDescribing()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "ai_confidence needs a model with logprobs = true, and \"%s\" is not one"
              .formatted(answer.model().name()));
    }
    Term number = typing.call("substring", markOf(answer), Terms.text(" (.+)"));
    return typing.cast(number, SqlType.DOUBLE, CastContext.EXPLICIT);
  }

  private Term source(Call call) {
    Term value = innerCall(call);
    return value instanceof Term.ModelAnswer answer && answer.model().logprobs()
        ? typing.call("substring", markOf(value), Terms.text("^[a-z]+"))
        : markOf(value);
  }

  private Term innerCall(Call call) {
    if (call.arguments().size() == 1
        && call.arguments().getFirst() instanceof Call inner
        && (FUNCTIONS.containsKey(inner.name()) || inner.name().equals(SIMILARITY))) {
      return new ModelCallBinder(scope, true).bind(inner);
    }
    throw new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "the argument of %1$s must be a model call, as in %1$s(ai_summarize(body))"
            .formatted(call.name()));
  }

  private Term similarity(Call call) {
    List<Term> texts =
        arguments(call, scope.bindAll(call.arguments()), List.of(SqlType.TEXT, SqlType.TEXT));
    Model model = model(call, Model.Kind.EMBEDDING);
    return typing.call(
        "cosine_similarity",
        answer(ModelFunction.EMBED, model, List.of(unlessNull(texts.getLast(), texts.getFirst()))),
        answer(ModelFunction.EMBED, model, List.of(unlessNull(texts.getFirst(), texts.getLast()))));
  }

  /** The text, or NULL if the other is, so that half a pair is not paid for. */
  private Term unlessNull(Term other, Term text) {
    if (other instanceof Term.Literal literal && literal.value() != null) {
      return text;
    }
    Term present = Terms.not(Terms.isNull(scope.findings().repeated(other)));
    return Terms.choose(List.of(present, text), Terms.nullOf(SqlType.TEXT));
  }

  /** All models count alike, so a named one is only checked. */
  private Term countTokens(Call call) {
    String name = modelName(call);
    if (name != null) {
      scope.environment().catalog().model(name, Model.Kind.CHAT);
    }
    return typing.call(COUNT_TOKENS, scope.bindAll(call.arguments()).toArray(Term[]::new));
  }

  /** {@code ai_agg} asks about the array of a group's texts. */
  private Term aggregate(Call call) {
    if (call.named().containsKey(AttachmentBinder.ARGUMENT)) {
      throw SqlException.unsupported("ai_agg with attachments");
    }
    if (call.arguments().size() != 2) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, "ai_agg takes a text and an instruction");
    }
    Term instruction = scope.bind(call.arguments().getLast());
    Call collect =
        new Call(
            new QualifiedName(null, "array_agg"),
            List.of(),
            Map.of(),
            call.aggregation(),
            call.over());
    // array_agg cannot choose a type for a bare literal or parameter.
    Expression text = call.arguments().getFirst();
    boolean untyped =
        text instanceof Expression.UntypedLiteral || text instanceof Expression.Parameter;
    Term texts =
        new AggregateBinder(scope)
            .bind(
                collect,
                List.of(untyped ? new Expression.Cast(text, TypeName.of("text")) : text),
                value -> collectTexts(call, value, instruction));
    return answer(
        ModelFunction.AGGREGATE,
        model(call, Model.Kind.CHAT),
        PromptBinder.complete(
            call,
            ModelFunction.AGGREGATE,
            List.of(texts, typing.argument(instruction, SqlType.TEXT)),
            scope));
  }

  private Rel.AggregateValue collectTexts(Call call, Rel.AggregateValue value, Term instruction) {
    List<Term> written = List.of(value.arguments().getFirst(), instruction);
    Term text = arguments(call, written, List.of(SqlType.TEXT, SqlType.TEXT)).getFirst();
    Term present = Terms.not(Terms.isNull(text));
    // With a fixed order the same group makes the same request, whose answer is stored.
    List<Ordering> orderBy = new ArrayList<>();
    for (Ordering key : value.orderBy()) {
      orderBy.add(value.distinct() ? new Ordering(text, key.descending(), key.nullsFirst()) : key);
    }
    orderBy.add(new Ordering(text, false, false));
    return new Rel.AggregateValue(
        new Variable("texts", SqlType.arrayOf(SqlType.TEXT)),
        value.function(),
        List.of(text),
        value.distinct(),
        value.filter() == null ? present : Terms.and(List.of(value.filter(), present)),
        orderBy);
  }

  private List<Term> arguments(Call call, List<Term> arguments, List<SqlType> types) {
    if (!Typing.fit(arguments, types)) {
      throw CallBinder.undefined(call.name(), arguments);
    }
    return typing.arguments(arguments, types);
  }

  private Model model(Call call, Model.Kind kind) {
    Model model = scope.environment().catalog().model(modelName(call), kind);
    if (model.kind() != kind) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "%s needs a model of kind '%s', and \"%s\" is not one"
              .formatted(call.name(), kind.name().toLowerCase(Locale.ROOT), model.name()));
    }
    return model;
  }

  private @Nullable String modelName(Call call) {
    Expression written = call.named().get(MODEL_ARGUMENT);
    if (written == null) {
      return null;
    }
    String name = typing.constantText(scope.bind(written), "a model name");
    if (name == null && !typing.isDescribing()) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a model name must not be null");
    }
    return name;
  }
}
