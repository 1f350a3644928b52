package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON is written with single quotes here. */
class QuestionsTest {
  @Test
  void severalLabelsComeOnceEachInTheirGivenOrder() {
    var shape =
        (AnswerShape.Written)
            ModelFunction.LABELS.question(List.of(List.of("rude", "late", "lost"))).shape();
    Function<Object, byte[]> encode = answer -> shape.encode(Json.MAPPER.valueToTree(answer));

    assertThat(shape.decode(encode.apply(List.of("Late.", "rude", "late"))))
        .isEqualTo(List.of("rude", "late"));
    assertThat(shape.decode(encode.apply(List.of()))).isEqualTo(List.of());
    assertThat(Stream.of(List.of("late", "other"), Arrays.asList("late", null), "late").map(encode))
        .containsOnlyNulls();
  }

  /** Users have paid for answers under these. Change none. */
  @Test
  void identitiesAreFrozen() {
    assertThat(identity(ModelFunction.SUMMARIZE))
        .isEqualTo(
            "[\"\",\"quill\",0.0,false,\"SUMMARIZE\","
                + "\"Summarize the user's text in one or two sentences.\",\"null\",0]");
    assertThat(
            List.of(
                identity(ModelFunction.COMPLETE),
                identity(
                    ModelFunction.CLASSIFY, List.of("a", "b"), "descriptions", List.of("c", "d")),
                identity(ModelFunction.FILTER, "Late?", "instructions", "x", "examples", "y"),
                identity(ModelFunction.SENTIMENT),
                identity(ModelFunction.TRANSLATE, "French"),
                identity(ModelFunction.EXTRACT, List.of("id")),
                identity(ModelFunction.EXTRACT, List.of(), "schema", json("{'type':'string'}")),
                identity(ModelFunction.GENERATE, "Read.", "schema", column(SqlType.INTEGER)),
                identity(ModelFunction.REDACT),
                identity(ModelFunction.SCORE, "urgency"),
                identity(ModelFunction.EMBED),
                identity(ModelFunction.AGGREGATE, "Sum up.")))
        .extracting(String::hashCode)
        .containsExactly(
            -2071438664,
            1336700655,
            1087309050,
            -392182190,
            1604484169,
            -904451443,
            1081381792,
            1151747581,
            778729931,
            2125334587,
            -160562346,
            674665788);
  }

  @Test
  void eachSizeOfPackHasItsOwnAnswersAndAnUpgradedModelKeepsItsKeys() {
    Model.Origin sixteen = new Model.Origin("http://old", 9, 16, 0);

    assertThat(Stream.of(1, 4, 16).map(rows -> packed(rows, Model.Origin.NONE)))
        .doesNotHaveDuplicates();
    assertThat(Stream.of(1, 4, 16).map(rows -> packed(rows, sixteen))).doesNotHaveDuplicates();
    assertThat(packed(16, sixteen))
        .isEqualTo(json("['http://old','quill',0.0,true,'COMPLETE','','null',9]"));
  }

  @Test
  void namedArgumentsFollowTheFunctionsOwnInstruction() {
    Question question =
        ModelFunction.CLASSIFY.question(
            List.of(
                List.of("a", "b"),
                "instructions",
                "Be strict.",
                "examples",
                List.of("x is a"),
                "descriptions",
                Arrays.asList(null, "the rest"),
                "max_tokens",
                7L));

    assertThat(question.instruction())
        .endsWith(json("['a','b']\n'b': the rest\nBe strict.\nExample: x is a"));
    assertThat(question.size()).isEqualTo(new Question.Size(7, 0, true));
    assertThat(Json.read(Json.write(question), Question.class)).isEqualTo(question);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SMALLINT  | 32767                     | 32767
          SMALLINT  | 32768                     |
          INTEGER   | '12'                      | 12
          INTEGER   | 12.0                      | 12
          INTEGER   | 12.5                      |
          BIGINT    | 9223372036854775808       |
          NUMERIC   | '12 euros'                |
          REAL      | 1e300                     |
          REAL      | 1e-300                    |
          BOOLEAN   | 'maybe'                   |
          TEXT      | 5                         | '5'
          TEXT      | ['a']                     |
          DATE      | null                      | null
          DATE      | '2028-02-29'              | '2028-02-29'
          DATE      | '2027-02-29'              |
          DATE      | 'tomorrow'                |
          TIMESTAMP | '2027-01-05 23:59Z'       | '2027-01-05 23:59Z'
          TIMESTAMP | '2027-01-05T23:59+19:00'  |
          TIME      | '25:00'                   |
          UUID      | '1-2-3-4-5'               |
          """)
  void aColumnTakesOnlyWhatItsTypeHolds(Kind kind, String value, String expected) {
    assertThat(fit(column(SqlType.of(kind)), "{'c':" + value + "}"))
        .isEqualTo(expected == null ? null : json("{'c': " + expected + "}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'properties':{'a':{'type':'string'}}}                  | {'a':null,'b':1} | {}
          {'properties':{'a':{'type':'string'}}}                  | {'b':1}          |
          {'properties':{'a':{'type':'string'}},'required':['a']} | {}               |
          {'properties':{'sku':{},'amount':{}}}   | {'sku':'K9','Amount':30}               |
          {'properties':{'sku':{},'amount':{}}}   | {'sku':'K9','total':30}                |
          {'properties':{'sku':{},'amount':{}}}   | {'sku':'K9','amount':null,'Amount':30} |
          {'properties':{'sku':{},'amount':{}}}   | {'sku':'K9'}                           | {'sku': 'K9'}
          {'properties':{'type':{}}}              | {'type':'object','properties':{'type':'refund'}} |
          {'items':{'properties':{'a':{},'b':{}}}} | [{'a':1,'B':2}]                       |
          {'anyOf':[{'properties':{'a':{}}},{'properties':{'a':{},'b':{}}}]} | {'a':1,'B':2} |
          {'type':'object'}                                       | {'bb':1,'c':[]}  | {'c': [], 'bb': 1}
          {'items':{'enum':['Red',1]},'maxItems':2}               | ['red',1.0]      | ['Red', 1.0]
          {'items':{'enum':['Red',1]},'maxItems':2}               | [1,1,1]          |
          {'anyOf':[{'type':'string'},{'type':'integer'}]}        | 5                | 5
          {'anyOf':[{'properties':{'v':{'type':'integer'},'n':{}}},{'properties':{'n':{'type':'string'},'v':{'type':'string'}}}]} | {'v':'007','n':'x','z':null} | {'n': 'x', 'v': '007'}
          {'anyOf':[{'properties':{'v':{'type':'integer'},'n':{'type':'string'}}},{'properties':{'v':{'type':'string'}}}]} | {'v':'007','n':null} | {'v': '007'}
          {'enum':[1234567890123456789]} | 1234567890123456800 |
          {'enum':[1234567890123456789]} | 1234567890123456789 | 1234567890123456789
          {'enum':[0.1]} | 0.10 | 0.1
          {'maximum':1234567890123456789} | 1234567890123456790 |
          {'exclusiveMinimum':1234567890123456789} | 1234567890123456790 | 1234567890123456790
          {'minimum':0.1,'maximum':0.1} | 0.1 | 0.1
          {'$defs':{'p':{'maximum':9}},'description':'d','$ref':'#/$defs/p','maximum':9,'minimum':5} | 4 |
          {'type':'number','exclusiveMaximum':5}                  | 5                |
          {'type':'string','minLength':2}                         | '😀'             |
          """)
  void aDocumentFitsItsSchema(String schema, String value, String expected) {
    assertThat(fit(json(schema), value)).isEqualTo(expected == null ? null : json(expected));
  }

  @Test
  void anOptionalPropertyIsAskedForAsNullable() {
    AnswerShape.Written shape =
        document(json("{'properties':{'a':{'type':'string'}},'title':'t'}"));

    assertThat(shape.schema())
        .hasToString(
            json(
                "{'properties':{'a':{'anyOf':[{'type':'string'},{'type':'null'}]}},"
                    + "'type':'object','required':['a'],'additionalProperties':false}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'name':'A','vat':'DE1','note':null}", "{'vat':'DE1','name':'A'}"})
  void theAlternativeThatDropsLeastIsTaken(String value) {
    String schema =
        """
        {'anyOf':[{'properties':{'name':{'type':'string'}}},
          {'properties':{'name':{'type':'string'},'vat':{'type':'string'},'note':{'type':'string'}}}]}""";
    assertThat(fit(json(schema), value)).isEqualTo(json("{'vat': 'DE1', 'name': 'A'}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'$defs':{'p':{'maximum':1000}},'maximum':5,'$ref':'#/$defs/p'}",
        "{'$defs':{'p':{'properties':{'a':{}}}},'$ref':'#/$defs/p','properties':{'b':{}}}",
        "{'const':1,'enum':[1,2]}",
        "{'properties':{'kind':{},'who':{}},'anyOf':[{'properties':{'kind':{'const':'sale'}}}]}",
        "{'items':{'properties':{'kind':{},'who':{}}},'anyOf':[{'items':{'properties':{'kind':{}}}}]}"
      })
  void keywordsThatWouldUndoEachOtherAreRefused(String schema) {
    assertThatThrownBy(() -> document(json(schema))).hasMessageContaining("not supported");
  }

  @Test
  void aColumnTakesEveryNumberOfItsType() {
    String schema = ColumnSchema.of(List.of(new Column("c", SqlType.SMALLINT)), "{}");
    assertThat(fit(schema, "{'c':-32768}")).isEqualTo(json("{'c': -32768}"));
    assertThat(fit(schema, "{'c':-32769}")).isNull();
    for (String number : List.of("6.02e40", "1.5e-300", "1.2345678901234567e-25")) {
      assertThat(fit(column(SqlType.DOUBLE), "{'c':" + number + "}"))
          .isEqualTo(
              json(
                  "{'c': " + BigDecimal.valueOf(Double.parseDouble(number)).toPlainString() + "}"));
    }
    assertThat(fit(column(SqlType.REAL), "{'c':3e38}")).isNotNull();
    assertThat(fit(column(SqlType.numeric(38, 37)), "{'c':12}")).isNull();
    assertThat(fit(column(SqlType.numeric(2, 1)), "{'c':-9.95}")).isNull();
  }

  @Test
  void aRealColumnKeepsItsKeyAndTakesNoStoredAnswerThatItCannotHold() {
    String real = column(SqlType.REAL);
    String wide = column(SqlType.DOUBLE);
    byte[] stored = fit(wide, "{'c':6.02e40}").getBytes(UTF_8);

    assertThat(identity(ModelFunction.EXTRACT, List.of(), "schema", real))
        .isEqualTo(identity(ModelFunction.EXTRACT, List.of(), "schema", wide));
    assertThat(document(real).schema()).isEqualTo(document(wide).schema());
    assertThat(document(wide).isAnswer(stored)).isTrue();
    assertThat(document(real).isAnswer(stored)).isFalse();
  }

  @Test
  void referencesCannotMultiplyASchema() {
    String part = "{'const':'%s'}".formatted("x".repeat(100_000));
    String uses = ",{'$ref':'#/$defs/a'}".repeat(20).substring(1);

    assertThatThrownBy(
            () -> document(json("{'$defs':{'a':%s},'anyOf':[%s]}".formatted(part, uses))))
        .hasMessageContaining("over 1 MB");
  }

  @Test
  void whatWasStoredUnderALaxerCheckIsNoAnswer() {
    AnswerShape text = new AnswerShape.Text();
    assertThat(List.of("", " ", "Late."))
        .map(stored -> text.isAnswer(stored.getBytes(UTF_8)))
        .containsExactly(false, false, true);
  }

  @Test
  void theMarkThatEarlierReleasesStoredIsNoPartOfAText() {
    assertThat(new AnswerShape.Text().decode("\0a</think>b".getBytes(UTF_8)))
        .isEqualTo("a</think>b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[NAME] left <b>early</b>.",
        "<reasoning>Late.</reasoning>refund",
        "[THINK] Pad X1"
      })
  void aTextIsStoredAsItIs(String stored) {
    var text = new AnswerShape.Text();
    assertThat(text.isAnswer(stored.getBytes(UTF_8))).isTrue();
    assertThat(text.encode(TextNode.valueOf(stored))).isEqualTo(stored.getBytes(UTF_8));
  }

  private static String column(SqlType type) {
    return ColumnSchema.of(List.of(new Column("c", type)), "{}");
  }

  private static AnswerShape.Written document(String schema) {
    return (AnswerShape.Written)
        ModelFunction.EXTRACT.question(List.of(List.of(), "schema", schema)).shape();
  }

  private static String fit(String schema, String value) {
    byte[] stored = document(schema).encode(Json.read(json(value).getBytes(UTF_8), JsonNode.class));
    return stored == null ? null : new String(stored, UTF_8);
  }

  private static String packed(int rows, Model.Origin origin) {
    ObjectNode model = Json.MAPPER.valueToTree(model(ModelFunction.COMPLETE));
    model.put("packRows", rows).putPOJO("origin", origin);
    return identity(Json.read(Json.write(model), Model.class), ModelFunction.COMPLETE);
  }

  private static String identity(ModelFunction function, Object... arguments) {
    return identity(model(function), function, arguments);
  }

  private static String identity(Model model, ModelFunction function, Object... arguments) {
    return new String(AnswerIdentity.of(model, function.question(List.of(arguments))), UTF_8);
  }

  private static Model model(ModelFunction function) {
    var gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1/v1"),
            new Quota(0, 0, 0, 0),
            null,
            Duration.ZERO,
            Gateway.Http.AUTO);
    return new Model("m", gateway, function.modelKind(), "quill", 1, 2, 0, 99, 1, Duration.ZERO, 0);
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }
}
