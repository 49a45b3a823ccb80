package hearthcast.backport.tool;

import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;

/** Every type and member that a class names, wherever it does. */
final class Mentions extends Remapper {
    final Set<String> types = new HashSet<>();
    final Set<Use> uses = new HashSet<>();

    Mentions(ClassNode type) {
        super(Opcodes.ASM9);
        type.accept(new ClassRemapper(new ClassNode(), this));
    }

    @Override
    public String map(String type) {
        types.add(type);
        return type;
    }

    @Override
    public String mapMethodName(String owner, String name, String descriptor) {
        uses.add(new Use(owner, name, descriptor));
        return name;
    }

    @Override
    public String mapFieldName(String owner, String name, String descriptor) {
        uses.add(new Use(owner, name, descriptor));
        return name;
    }
}
