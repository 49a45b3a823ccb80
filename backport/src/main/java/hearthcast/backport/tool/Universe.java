package hearthcast.backport.tool;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The classes that a program could load, each read when it is first asked for. */
final class Universe {
    private final Function<String, Optional<Outline>> source;
    private final Map<String, Optional<Outline>> known = new HashMap<>();

    Universe(Function<String, Optional<Outline>> source) {
        this.source = source;
    }

    Universe and(Universe other) {
        return new Universe(name -> find(name).or(() -> other.find(name)));
    }

    boolean has(String type) {
        return find(type).isPresent();
    }

    boolean has(Use use) {
        boolean takesAnyTypes = use.owner().matches("java/lang/invoke/(Method|Var)Handle")
                && find(use.owner()).stream()
                        .flatMap(handle -> handle.members().stream())
                        .anyMatch(member -> member.startsWith(use.name() + "([Ljava/lang/Object;)"));
        Set<String> owners = use.name().equals("<init>") ? Set.of(use.owner()) : lineage(use.owner());
        return takesAnyTypes
                || use.owner().startsWith("[")
                || owners.stream()
                        .flatMap(owner -> find(owner).stream())
                        .anyMatch(owner -> owner.members().contains(use.member()));
    }

    /** The type itself, and then all that it extends or implements. */
    Set<String> lineage(String type) {
        Set<String> all = new LinkedHashSet<>(Set.of(type));
        find(type).ifPresent(found -> found.parents().forEach(parent -> all.addAll(lineage(parent))));
        return all;
    }

    private Optional<Outline> find(String type) {
        return known.computeIfAbsent(type, source);
    }
}
