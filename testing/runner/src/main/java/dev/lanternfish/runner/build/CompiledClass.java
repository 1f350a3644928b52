package dev.lanternfish.runner.build;

import static java.lang.classfile.ClassFile.ConstantPoolSharingOption.NEW_POOL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.InnerClassesAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.reflect.AccessFlag;
import java.util.Set;
import java.util.stream.Stream;

/** A class file. Names are internal ones, such as {@code java/util/Map$Entry}. */
final class CompiledClass {
  private final byte[] bytes;
  private final ClassModel model;

  CompiledClass(byte[] bytes) {
    this.bytes = bytes;
    this.model = ClassFile.of().parse(bytes);
  }

  byte[] bytes() {
    return bytes;
  }

  String name() {
    return model.thisClass().asInternalName();
  }

  String file() {
    return name() + ".class";
  }

  /** Its source file, below the folder of sources. */
  String source() {
    String folder = name().substring(0, name().lastIndexOf('/') + 1);
    return model
        .findAttribute(Attributes.sourceFile())
        .map(attribute -> folder + attribute.sourceFile().stringValue())
        .orElse(name() + ".java");
  }

  boolean isLocal() {
    return model.findAttribute(Attributes.enclosingMethod()).isPresent();
  }

  boolean extendsAny(Set<String> names) {
    return Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .map(ClassEntry::asInternalName)
        .anyMatch(names::contains);
  }

  /** A longer name that begins with one of these counts too, which only compiles more. */
  boolean refersToAny(Set<String> names) {
    return names.stream().anyMatch(new String(bytes, ISO_8859_1)::contains);
  }

  /** The class without its code and private members, which other files cannot depend on. */
  String api() {
    ClassTransform visible =
        ClassTransform.dropping(CompiledClass::isHidden)
            .andThen(
                ClassTransform.transformingMethods(
                    MethodTransform.dropping(CodeModel.class::isInstance)));
    return new String(ClassFile.of(NEW_POOL).transformClass(model, visible), ISO_8859_1);
  }

  private static boolean isHidden(ClassElement element) {
    return switch (element) {
      case FieldModel field -> isHidden(field.flags());
      case MethodModel method -> isHidden(method.flags());
      case InnerClassesAttribute _, NestMembersAttribute _ -> true;
      default -> false;
    };
  }

  private static boolean isHidden(AccessFlags flags) {
    return flags.has(AccessFlag.PRIVATE) || flags.has(AccessFlag.SYNTHETIC);
  }
}
