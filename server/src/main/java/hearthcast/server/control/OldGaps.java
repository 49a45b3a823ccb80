package hearthcast.server.control;

import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Part of {@link OldRestores}: how settings came through a {@link ControlRestore}, by their JSON. */
final class OldGaps {
    static final long NEVER = Long.MAX_VALUE;

    private OldGaps() {}

    /** The first version of ours that the other settings cannot lead up to, or {@link #NEVER}. */
    static long partedIn(ServerSettings ours, ServerSettings theirs) {
        return ours.gapsSince(theirs).stream()
                .mapToLong(ControlRestore::resumedIn)
                .min()
                .orElse(NEVER);
    }

    /** What a command sets, which counts as a change even if control had that value: a late server may have another. */
    static Set<String> setBy(Command.OfSettings command) {
        return switch (command) {
            case Command.SetCap _ -> Set.of("cap");
            case Command.SetPeerUpload _ -> Set.of("peerUpload");
            case Command.LeaveOut _ -> Set.of("leftOutPpm");
            case Command.Drain _ -> Set.of("drained");
            default -> Set.of();
        };
    }

    /** Notes in each gap what a command has changed, and those other settings. */
    static ServerSettings noted(ServerSettings before, ServerSettings after, Set<String> others) {
        if (after.gaps().isEmpty()) {
            return after;
        }
        ObjectNode was = Json.MAPPER.valueToTree(before);
        ObjectNode now = Json.MAPPER.valueToTree(after);
        Set<String> changed = new HashSet<>(was.propertyNames());
        changed.addAll(now.propertyNames());
        changed.removeIf(name -> Objects.equals(choice(was, name), choice(now, name)));
        changed.addAll(others);
        return after.withGaps(each(
                after.gaps(),
                gap -> gap.with(
                        gap.heard(),
                        Stream.concat(gap.changed().stream(), changed.stream()).collect(Collectors.toSet()))));
    }

    /**
     * A server's settings, except for those changed since control lost sight of it. Keys and revocations only go forward,
     * and shares of the cap stay held for whichever origins may be using them.
     */
    static ServerSettings merged(ServerSettings ours, ServerSettings theirs, long theirVersion, long version) {
        List<ControlRestore> crossed = ours.gapsSince(theirs);
        ObjectNode own = Json.MAPPER.valueToTree(ours);
        ObjectNode chosen = Json.MAPPER.valueToTree(theirs);
        for (ControlRestore gap : crossed) {
            chosen.remove(gap.changed());
            chosen.setAll(own.deepCopy().retain(gap.changed()));
        }
        ServerSettings settings = Json.MAPPER.treeToValue(chosen, ServerSettings.class);
        CapSplit cap =
                ours.cap().alsoHeld(theirs.cap(), version).change(settings.cap().bytesPerS(), settings.spec(), version);
        List<ControlRestore> gaps = each(
                ours.gaps(),
                gap -> crossed.contains(gap)
                        ? gap.with(Math.max(gap.heard(), theirVersion), gap.changed())
                                .withLowestCap(gap.lowestCap()
                                        .map(lowest ->
                                                Math.min(lowest, theirs.cap().bytesPerS())))
                        : gap);
        return settings.with(cap)
                .with(settings.keys().mergedWith(ours.keys()).mergedWith(theirs.keys()))
                .withRotations(
                        ours.rotations().size() < theirs.rotations().size() ? theirs.rotations() : ours.rotations())
                .withGaps(Stream.concat(gaps.stream(), theirs.gapsSince(ours).stream())
                        .toList());
    }

    /** Of the cap and the keys, only the part that {@link #merged} has to choose. */
    private static @Nullable JsonNode choice(ObjectNode settings, String name) {
        return switch (name) {
            case "cap" -> settings.path(name).get("bytesPerS");
            case "keys" -> settings.path(name).get("enrolmentTokenHash");
            default -> settings.get(name);
        };
    }

    private static List<ControlRestore> each(List<ControlRestore> gaps, UnaryOperator<ControlRestore> change) {
        return gaps.stream().map(change).toList();
    }
}
