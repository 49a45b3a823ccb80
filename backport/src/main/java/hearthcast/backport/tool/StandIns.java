package hearthcast.backport.tool;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Which class or member of the package {@code standin} takes the place of each that one platform lacks. */
final class StandIns extends Remapper {
    static final String PACKAGE = "hearthcast/backport/standin/";

    /** Interfaces that the JDK's own classes implement, so that no class of ours could take their place. */
    private static final Map<String, String> WIDENED = Map.of(
            "java/util/SequencedCollection", "java/util/Collection",
            "java/util/SequencedMap", "java/util/Map",
            "java/util/SequencedSet", "java/util/Set",
            "java/util/random/RandomGenerator", "java/lang/Object");

    private final Universe api;
    private final Universe available;
    private final Universe compiledAgainst;
    private final Map<String, String> types = new HashMap<>();
    private final Set<String> interfaces = new HashSet<>();

    /** By the static member that each replaces. */
    private final Map<Use, Use> statics = new HashMap<>();

    /** By the method that each replaces, as a member of its receiver's type. */
    private final Map<Use, Use> extensions = new HashMap<>();

    StandIns(Inputs inputs, Universe api) {
        super(Opcodes.ASM9);
        this.api = api;
        Universe program = new Universe(name -> Optional.ofNullable(inputs.classes.get(name))
                .map(Outline::withoutCode)
                .map(Outline::of));
        available = program.and(api);
        compiledAgainst = program.and(Platform.host());
        WIDENED.forEach(this::addType);
        inputs.classes.forEach((name, file) -> {
            if (name.startsWith(PACKAGE)) {
                add(Outline.withoutCode(file));
            }
        });
    }

    @Override
    public String map(String type) {
        return types.getOrDefault(type, type);
    }

    /** Whether the stand-in takes in more than the type did, so that no test for it can be trusted. */
    boolean widens(String type) {
        return WIDENED.containsKey(type) && types.containsKey(type);
    }

    /** Whether a class of ours takes the place of the type, which may have been an interface. */
    boolean replaces(String type) {
        return map(type).startsWith(PACKAGE) && !type.startsWith(PACKAGE) && !interfaces.contains(map(type));
    }

    /** The static member to use instead, if the platform lacks this one. */
    @Nullable
    Use of(Use use, boolean isStatic) {
        if (available.has(use)) {
            return null;
        }
        String descriptor = mapAny(use.descriptor());
        return compiledAgainst.lineage(use.owner()).stream()
                .map(owner -> isStatic
                        ? statics.get(new Use(owner, use.name(), descriptor))
                        : extensions.get(new Use(map(owner), use.name(), descriptor)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private String mapAny(String descriptor) {
        return descriptor.startsWith("(") ? mapMethodDesc(descriptor) : mapDesc(descriptor);
    }

    /** A library's class is replaced on every platform. */
    private void addType(String original, String standIn) {
        if (!api.has(original)) {
            types.put(original, standIn);
        }
    }

    private void add(ClassNode type) {
        if ((type.access & Opcodes.ACC_INTERFACE) != 0) {
            interfaces.add(type.name);
        }
        mark(type.invisibleAnnotations, "Replaces")
                .ifPresent(mark -> ((List<?>) mark.values.get(1))
                        .forEach(original -> addType(((Type) original).getInternalName(), type.name)));
        type.fields.forEach(field -> addStatic(field.invisibleAnnotations, new Use(type.name, field.name, field.desc)));
        boolean hasExtensions = mark(type.invisibleAnnotations, "Extensions").isPresent();
        for (MethodNode method : type.methods) {
            Use own = new Use(type.name, method.name, method.desc);
            if (!addStatic(method.invisibleAnnotations, own)
                    && hasExtensions
                    && (method.access & Opcodes.ACC_PUBLIC) != 0) {
                Type receiver = Type.getArgumentTypes(method.desc)[0];
                String rest =
                        "(" + method.desc.substring(1 + receiver.getDescriptor().length());
                extensions.put(new Use(receiver.getInternalName(), method.name, rest), own);
            }
        }
    }

    private boolean addStatic(@Nullable List<AnnotationNode> marks, Use own) {
        Optional<String> owner = mark(marks, "StaticOf").map(mark -> ((Type) mark.values.get(1)).getInternalName());
        owner.ifPresent(name -> statics.put(new Use(name, own.name(), own.descriptor()), own));
        return owner.isPresent();
    }

    private static Optional<AnnotationNode> mark(@Nullable List<AnnotationNode> marks, String name) {
        return Objects.requireNonNullElse(marks, List.<AnnotationNode>of()).stream()
                .filter(mark -> mark.desc.equals("L" + PACKAGE + name + ";"))
                .findFirst();
    }
}
