package hearthcast.backport.tool;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Points one class at the stand-ins. No change alters the stack's depth, so its frames stay valid. */
final class Rewriter {
    private final Platform platform;
    private final StandIns standIns;

    Rewriter(Platform platform, StandIns standIns) {
        this.platform = platform;
        this.standIns = standIns;
    }

    ClassNode rewrite(byte[] classFile) {
        ClassNode type = new ClassNode();
        new ClassReader(classFile).accept(type, 0);
        if (type.name.startsWith("io/netty/")) {
            // It looks for what the platform has, and must not take a stand-in for the real thing.
            return type;
        }
        type.version = Math.min(type.version & 0xffff, Opcodes.V21);
        if (type.name.startsWith(StandIns.PACKAGE)) {
            type.invisibleAnnotations = null;
            type.methods.forEach(method -> method.invisibleAnnotations = null);
            type.fields.forEach(field -> field.invisibleAnnotations = null);
        }
        if (platform == Platform.ANDROID) {
            noteShape(type);
        }
        type.innerClasses.removeIf(inner -> !standIns.map(inner.name).equals(inner.name));
        for (MethodNode method : type.methods) {
            method.instructions.forEach(step -> redirect(type.name, step));
        }
        ClassNode mapped = new ClassNode();
        type.accept(new ClassRemapper(mapped, standIns));
        return mapped;
    }

    private void redirect(String user, AbstractInsnNode step) {
        switch (step) {
            case MethodInsnNode call
            when call.getOpcode() != Opcodes.INVOKESPECIAL -> {
                Use other = standIns.of(
                        new Use(call.owner, call.name, call.desc), call.getOpcode() == Opcodes.INVOKESTATIC);
                if (other != null) {
                    call.setOpcode(Opcodes.INVOKESTATIC);
                    call.owner = other.owner();
                    call.desc = other.descriptor();
                    call.itf = false;
                } else if (call.itf && standIns.replaces(call.owner)) {
                    call.setOpcode(
                            call.getOpcode() == Opcodes.INVOKEINTERFACE ? Opcodes.INVOKEVIRTUAL : call.getOpcode());
                    call.itf = false;
                }
            }
            case FieldInsnNode field
            when field.getOpcode() == Opcodes.GETSTATIC -> {
                Use other = standIns.of(new Use(field.owner, field.name, field.desc), true);
                field.owner = other == null ? field.owner : other.owner();
            }
            // Java 21 links a switch only if it takes any object.
            case InvokeDynamicInsnNode site when site.name.equals("typeSwitch") -> site.desc = "(Ljava/lang/Object;I)I";
            case InvokeDynamicInsnNode site
            when site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory") -> redirectReference(site);
            case TypeInsnNode test
            when test.getOpcode() == Opcodes.INSTANCEOF && standIns.widens(test.desc) ->
                throw new IllegalArgumentException(user + " tests for " + test.desc + ", which " + platform + " lacks");
            default -> {}
        }
    }

    private void redirectReference(InvokeDynamicInsnNode site) {
        Handle target = (Handle) site.bsmArgs[1];
        boolean isStatic = target.getTag() == Opcodes.H_INVOKESTATIC;
        Use other = standIns.of(new Use(target.getOwner(), target.getName(), target.getDesc()), isStatic);
        if (other != null) {
            site.bsmArgs[1] =
                    new Handle(Opcodes.H_INVOKESTATIC, other.owner(), other.name(), other.descriptor(), false);
            if (Type.getArgumentCount(site.desc) > 0) {
                // A receiver that is bound becomes an argument, whose type must match exactly.
                site.desc = Type.getMethodDescriptor(
                        Type.getReturnType(site.desc), Type.getArgumentTypes(other.descriptor())[0]);
            }
        } else if (target.getTag() == Opcodes.H_INVOKEINTERFACE && standIns.replaces(target.getOwner())) {
            site.bsmArgs[1] =
                    new Handle(Opcodes.H_INVOKEVIRTUAL, target.getOwner(), target.getName(), target.getDesc(), false);
        }
    }

    /** D8 makes plain classes of records and sealed types, and Jackson has to know what they were. */
    private static void noteShape(ClassNode type) {
        List<AnnotationNode> marks = new ArrayList<>(orNone(type.visibleAnnotations));
        if ("java/lang/Record".equals(type.superName)) {
            marks.add(mark(
                    "WasRecord",
                    orNone(type.recordComponents).stream()
                            .map(part -> part.name)
                            .toList()));
        }
        if (type.permittedSubclasses != null) {
            marks.add(mark(
                    "WasSealed",
                    type.permittedSubclasses.stream().map(Type::getObjectType).toList()));
        }
        type.visibleAnnotations = marks;
    }

    private static AnnotationNode mark(String name, List<?> values) {
        AnnotationNode mark = new AnnotationNode("L" + StandIns.PACKAGE + "ClassShapes$" + name + ";");
        mark.values = List.of("value", values);
        return mark;
    }

    private static <T> List<T> orNone(@Nullable List<T> list) {
        return Objects.requireNonNullElse(list, List.of());
    }
}
