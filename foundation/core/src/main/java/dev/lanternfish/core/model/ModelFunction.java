package dev.lanternfish.core.model;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** The questions that a model can be asked. The first parameter is always the row's text. */
public enum ModelFunction {
  COMPLETE("ai_complete", SqlType.TEXT, SqlType.TEXT),
  SUMMARIZE("ai_summarize", SqlType.TEXT, SqlType.TEXT),
  CLASSIFY("ai_classify", SqlType.TEXT, SqlType.TEXT, SqlType.arrayOf(SqlType.TEXT)),
  FILTER("ai_filter", SqlType.BOOLEAN, SqlType.TEXT, SqlType.TEXT),
  SENTIMENT("ai_sentiment", SqlType.TEXT, SqlType.TEXT),
  TRANSLATE("ai_translate", SqlType.TEXT, SqlType.TEXT, SqlType.TEXT),
  EXTRACT("ai_extract", SqlType.JSONB, SqlType.TEXT, SqlType.arrayOf(SqlType.TEXT)),
  EMBED("ai_embed", SqlType.arrayOf(SqlType.REAL), SqlType.TEXT),
  /** A group's texts, collected by an ordinary aggregate, and an instruction. */
  AGGREGATE("ai_agg", SqlType.TEXT, SqlType.arrayOf(SqlType.TEXT), SqlType.TEXT);

  private final String sqlName;
  private final SqlType resultType;
  private final List<SqlType> parameterTypes;

  ModelFunction(String sqlName, SqlType resultType, SqlType... parameterTypes) {
    this.sqlName = sqlName;
    this.resultType = resultType;
    this.parameterTypes = List.of(parameterTypes);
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

  public Model.Kind modelKind() {
    return this == EMBED ? Model.Kind.EMBEDDING : Model.Kind.CHAT;
  }
}
