package hearthcast.backport.tool;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * What a class offers to others.
 *
 * @param members each as {@link Use#member} gives it
 */
record Outline(List<String> parents, Set<String> members) {
    static Outline of(ClassNode type) {
        List<String> parents = new ArrayList<>(type.interfaces);
        if (type.superName != null) {
            parents.add(type.superName);
        }
        Set<String> members = new HashSet<>();
        type.methods.forEach(method -> members.add(new Use(type.name, method.name, method.desc).member()));
        type.fields.forEach(field -> members.add(new Use(type.name, field.name, field.desc).member()));
        return new Outline(parents, members);
    }

    static ClassNode withoutCode(byte[] classFile) {
        ClassNode type = new ClassNode();
        new ClassReader(classFile).accept(type, ClassReader.SKIP_CODE);
        return type;
    }
}
