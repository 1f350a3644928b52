package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeImpl;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeMappingRule;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Our types as Calcite's. Calcite sees boolean and the three integers as its own. Every other type
 * is opaque to it, so that none of its rules can apply Calcite's semantics to our values.
 */
public final class RelTypes {
  public static final RelDataTypeFactory FACTORY = new Factory();

  private RelTypes() {}

  /** The nullable form of the type. */
  public static RelDataType toRel(SqlType type) {
    return toRel(type, true);
  }

  public static RelDataType toRel(SqlType type, boolean nullable) {
    RelDataType plain =
        switch (type.kind()) {
          case BOOLEAN -> FACTORY.createSqlType(SqlTypeName.BOOLEAN);
          case SMALLINT -> FACTORY.createSqlType(SqlTypeName.SMALLINT);
          case INTEGER -> FACTORY.createSqlType(SqlTypeName.INTEGER);
          case BIGINT -> FACTORY.createSqlType(SqlTypeName.BIGINT);
          default -> new Opaque(type, nullable);
        };
    return FACTORY.createTypeWithNullability(plain, nullable);
  }

  public static SqlType fromRel(RelDataType type) {
    if (type instanceof Opaque opaque) {
      return opaque.type;
    }
    return switch (type.getSqlTypeName()) {
      case BOOLEAN -> SqlType.BOOLEAN;
      case TINYINT, SMALLINT -> SqlType.SMALLINT;
      case INTEGER -> SqlType.INTEGER;
      case BIGINT -> SqlType.BIGINT;
      default -> throw new IllegalArgumentException("not one of our types: " + type);
    };
  }

  public static SqlType of(RexNode node) {
    return fromRel(node.getType());
  }

  public static List<SqlType> of(RelNode rel) {
    return rel.getRowType().getFieldList().stream().map(field -> fromRel(field.getType())).toList();
  }

  private static final class Opaque extends RelDataTypeImpl {
    private final SqlType type;
    private final boolean nullable;

    Opaque(SqlType type, boolean nullable) {
      this.type = type;
      this.nullable = nullable;
      computeDigest();
    }

    @Override
    protected void generateTypeString(StringBuilder out, boolean withDetail) {
      out.append(type);
    }

    @Override
    public boolean isNullable() {
      return nullable;
    }

    @Override
    public SqlTypeName getSqlTypeName() {
      return SqlTypeName.OTHER;
    }
  }

  private static final class Factory extends SqlTypeFactoryImpl {
    Factory() {
      super(RelDataTypeSystem.DEFAULT);
    }

    @Override
    public RelDataType createTypeWithNullability(RelDataType type, boolean nullable) {
      return type instanceof Opaque opaque
          ? canonize(new Opaque(opaque.type, nullable))
          : super.createTypeWithNullability(type, nullable);
    }

    @Override
    public RelDataType enforceTypeWithNullability(RelDataType type, boolean nullable) {
      return type instanceof Opaque
          ? createTypeWithNullability(type, nullable)
          : super.enforceTypeWithNullability(type, nullable);
    }

    /** The binder has cast the types alike, so only their nullability can differ. */
    @Override
    public @Nullable RelDataType leastRestrictive(
        List<RelDataType> types, SqlTypeMappingRule rule) {
      return types.getFirst() instanceof Opaque first
          ? createTypeWithNullability(first, types.stream().anyMatch(RelDataType::isNullable))
          : super.leastRestrictive(types, rule);
    }
  }
}
