package dev.lanternfish.core.model;

import static dev.lanternfish.core.type.SqlType.BOOLEAN;
import static dev.lanternfish.core.type.SqlType.INTEGER;
import static dev.lanternfish.core.type.SqlType.JSONB;
import static dev.lanternfish.core.type.SqlType.REAL;
import static dev.lanternfish.core.type.SqlType.TEXT;
import static dev.lanternfish.core.type.SqlType.arrayOf;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.function.Function;

/**
 * Each function's signature and question. The first parameter is always the row's input. An
 * instruction is part of its answers' keys, so rewording one abandons what users have paid for.
 */
@SuppressWarnings("ImmutableEnumChecker") // Signatures and declarations hold no state.
public enum ModelFunction {
  COMPLETE("ai_complete", TEXT, List.of(TEXT), ask -> ask.forText("", 1024)),
  SUMMARIZE(
      "ai_summarize",
      TEXT,
      List.of(TEXT),
      ask -> ask.forText("Summarize the user's text in one or two sentences.", 256)),
  CLASSIFY(
      "ai_classify",
      TEXT,
      List.of(TEXT, arrayOf(TEXT)),
      ask -> ask.forLabel("Classify the user's text as one of: ", ask.names("labels"))),
  LABELS(
      "ai_labels",
      arrayOf(TEXT),
      List.of(TEXT, arrayOf(TEXT)),
      ask ->
          ask.forLabels(
              "List all of these labels that apply to the user's text, which may be none: ",
              ask.names("labels"))),
  FILTER(
      "ai_filter",
      BOOLEAN,
      List.of(TEXT, TEXT),
      ask ->
          ask.forShape(
              "Answer this yes/no question about the user's text: " + ask.text(),
              new AnswerShape.YesNo(),
              20)),
  SENTIMENT(
      "ai_sentiment",
      TEXT,
      List.of(TEXT),
      ask ->
          ask.forShape(
              "Give the overall sentiment of the user's text.",
              new AnswerShape.Label(List.of("positive", "negative", "neutral", "mixed")),
              20)),
  TRANSLATE(
      "ai_translate",
      TEXT,
      List.of(TEXT, TEXT),
      // Tamil takes 1.3 tokens for each byte of an English source.
      ask ->
          ask.forRewrite(
              "Reply only with a translation of the user's text into " + ask.text(), 1.5)),
  EXTRACT(
      "ai_extract",
      JSONB,
      List.of(TEXT, arrayOf(TEXT)),
      ask ->
          ask.hasSchema()
              ? ask.forDocument(
                  "Extract from the user's text what the JSON asks for, and invent nothing.")
              : ask.forFields(
                  "Extract these fields from the user's text, with null for a missing one: ",
                  ask.names("fields"))),
  /** Its columns reach it as a schema. */
  GENERATE(
      "ai_generate",
      JSONB,
      List.of(TEXT, TEXT),
      ask -> ask.forDocument(ask.text() + "\nUse null where the user's text gives no value.")),
  REDACT(
      "ai_redact",
      TEXT,
      List.of(TEXT),
      ask ->
          ask.forRewrite(
              "Reply only with the user's text, unchanged but for personal data. "
                  + "Replace each name, address, phone number, email address, "
                  + "date of birth, and account or identity number with its kind in brackets, as in [NAME].",
              1)),
  SCORE(
      "ai_score",
      INTEGER,
      List.of(TEXT, TEXT),
      ask ->
          ask.forShape(
              "Score the user's text from 0 (not at all) to 100 (fully) on this criterion: "
                  + ask.text(),
              new AnswerShape.Score(),
              20)),
  EMBED(
      "ai_embed",
      arrayOf(REAL),
      List.of(TEXT),
      ask -> ask.forShape("", new AnswerShape.Vector(), 0)),
  /** A group's texts, collected by an ordinary aggregate, and an instruction. */
  AGGREGATE(
      "ai_agg",
      TEXT,
      List.of(arrayOf(TEXT), TEXT),
      ask ->
          ask.forText(
              "The user sends texts, or partial results for them. Give one result for all: "
                  + ask.text(),
              512)),

  /** Its API takes no cap, so the size only bounds what is reserved of a budget. */
  TRANSCRIBE("ai_transcribe", TEXT, List.of(SqlType.BYTEA), ask -> ask.forRewrite("", 1));

  private final String sqlName;
  private final SqlType resultType;
  private final List<SqlType> parameterTypes;
  private final Function<QuestionBuilder, Question> declaration;

  ModelFunction(
      String sqlName,
      SqlType resultType,
      List<SqlType> parameterTypes,
      Function<QuestionBuilder, Question> declaration) {
    this.sqlName = sqlName;
    this.resultType = resultType;
    this.parameterTypes = parameterTypes;
    this.declaration = declaration;
  }

  public String sqlName() {
    return sqlName;
  }

  public SqlType resultType() {
    return resultType;
  }

  public List<SqlType> parameterTypes() {
    return parameterTypes;
  }

  /** Whether it asks about its text, so that a model could only invent an answer for a blank. */
  public boolean skipsBlankText() {
    return this != COMPLETE && this != EMBED;
  }

  /** Whether its answer is its text in another form, so that no part of that may be left out. */
  public boolean rewritesItsText() {
    return this == REDACT || this == TRANSLATE;
  }

  /** Whether its answer is short enough to be one part of a reply. */
  public boolean canBeFused() {
    return switch (this) {
      case CLASSIFY, LABELS, FILTER, SENTIMENT, SCORE, SUMMARIZE, EXTRACT -> true;
      default -> false;
    };
  }

  public Model.Kind modelKind() {
    return switch (this) {
      case EMBED -> Model.Kind.EMBEDDING;
      case TRANSCRIBE -> Model.Kind.TRANSCRIPTION;
      default -> Model.Kind.CHAT;
    };
  }

  /**
   * @param arguments those of a call after its text, none null; see {@link PromptArgument}
   * @throws dev.lanternfish.core.SqlException if they make no question
   */
  public Question question(List<?> arguments) {
    return declaration.apply(new QuestionBuilder(this, arguments));
  }
}
