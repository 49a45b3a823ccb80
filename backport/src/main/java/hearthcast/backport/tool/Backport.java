package hearthcast.backport.tool;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.common.process.Bundled;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/**
 * Makes one jar of the box and the viewer library for an older platform, or lists what they need that it lacks. Of our own
 * classes it keeps those that the entry points can reach, so never a plug-in. See journal/devices.md.
 */
public final class Backport {
    private static final String MAIN = "hearthcast/box/cli/BoxMain";

    /** What the manual offers to programs. */
    static final List<String> ENTRY_POINTS = List.of(
            MAIN,
            "hearthcast/box/EmbeddedBox",
            "hearthcast/client/ViewerClient",
            "hearthcast/client/hls/Initialization",
            "hearthcast/client/hls/PlayingOrder");

    private static final Pattern UNREACHED = Pattern.compile(Bundled.text(Platform.FOLDER + "unreached.txt")
            .lines()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .collect(Collectors.joining("|")));

    private final Inputs inputs;
    private final Rewriter rewriter;
    private final Universe output;
    private final Universe host = Platform.host();
    private final Map<String, ClassNode> rewritten = new HashMap<>();
    private final Set<String> reached = new HashSet<>();
    private final Set<String> gaps = new TreeSet<>();

    Backport(Inputs inputs, Platform platform, List<String> entryPoints) throws IOException {
        this.inputs = inputs;
        Universe api = platform.api();
        rewriter = new Rewriter(platform, new StandIns(inputs, api));
        output = new Universe(name -> Optional.of(name)
                        .filter(inputs.classes::containsKey)
                        .map(this::rewritten)
                        .map(Outline::of))
                .and(api);
        Deque<String> waiting = new ArrayDeque<>(entryPoints);
        while (!waiting.isEmpty()) {
            String name = waiting.pop();
            if (reached.add(name)) {
                Mentions mentions = new Mentions(rewritten(name));
                check(name, mentions);
                mentions.types.stream().filter(inputs.classes::containsKey).forEach(waiting::push);
            }
        }
    }

    /** Arguments: {@code JAVA_21} or {@code ANDROID}, the jar to write or {@code -} only to check, and the class path's elements. */
    public static void main(String[] args) throws IOException {
        Platform platform = Platform.valueOf(args[0]);
        Backport backport =
                new Backport(new Inputs(Stream.of(args).skip(2).map(Path::of).toList()), platform, ENTRY_POINTS);
        if (!backport.gaps.isEmpty()) {
            System.err.println(platform + " lacks these. Do without, or add them to backport's package standin:");
            backport.gaps.forEach(System.err::println);
            System.exit(1);
        }
        if (!args[1].equals("-")) {
            backport.write(Path.of(args[1]));
        }
    }

    /** Each as "CLASS uses TYPE" or "CLASS uses TYPE#MEMBER". */
    Set<String> gaps() {
        return gaps;
    }

    /** Libraries go in whole, since they load their own classes by name. Agrona does not, and has lost its buffers. */
    void write(Path jar) throws IOException {
        try (ZipOutputStream out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
            put(out, "META-INF/MANIFEST.MF", ("Main-Class: " + MAIN.replace('/', '.') + "\n").getBytes(UTF_8));
            for (var resource : inputs.resources.entrySet()) {
                put(out, resource.getKey(), resource.getValue());
            }
            for (String name : inputs.classes.keySet()) {
                if (reached.contains(name) || !(Inputs.isOurs(name) || name.startsWith("org/agrona/"))) {
                    put(out, name + ".class", classFile(name));
                }
            }
        }
    }

    byte[] classFile(String name) {
        ClassWriter file = new ClassWriter(0);
        rewritten(name).accept(file);
        return file.toByteArray();
    }

    private ClassNode rewritten(String name) {
        return rewritten.computeIfAbsent(
                name, _ -> rewriter.rewrite(Objects.requireNonNull(inputs.classes.get(name), name)));
    }

    /** A library may name others that are optional, and that are missing on every platform alike. */
    private void check(String user, Mentions mentions) {
        Stream<String> types =
                mentions.types.stream().filter(type -> !output.has(type) && (Inputs.isOurs(user) || host.has(type)));
        Stream<String> members = mentions.uses.stream()
                .filter(use -> output.lineage(use.owner()).stream().allMatch(output::has) && !output.has(use))
                .map(Use::toString);
        Stream.concat(types, members)
                .map(missing -> user + " uses " + missing)
                .filter(gap -> !UNREACHED.matcher(gap).lookingAt())
                .forEach(gaps::add);
    }

    private static void put(ZipOutputStream out, String name, byte[] content) throws IOException {
        out.putNextEntry(new ZipEntry(name));
        out.write(content);
    }
}
