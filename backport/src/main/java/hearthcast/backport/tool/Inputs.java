package hearthcast.backport.tool;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The files of the box's class path, as one jar could hold them. */
final class Inputs {
    /** What describes one jar, other releases' classes, and what only the plug-in uses. */
    private static final Pattern LEFT_OUT = Pattern.compile(
            "module-info.class|META-INF/(MANIFEST.MF|INDEX.LIST|[^/]*\\.(SF|RSA|DSA)|(versions|maven|native[^/]*)/.*)"
                    + "|io/netty/channel/epoll/.*|org/objectweb/.*|hearthcast/backport/tool/.*(txt|gz)");

    private static final Pattern LEGAL = Pattern.compile("META-INF/[^/]*(LICENSE|NOTICE)[^/]*");
    private static final String CLASS = ".class";

    /** By internal name. */
    final Map<String, byte[]> classes = new TreeMap<>();

    final Map<String, byte[]> resources = new TreeMap<>();

    /** Each is a jar or a folder. */
    Inputs(List<Path> classPath) throws IOException {
        for (Path element : classPath) {
            if (Files.isDirectory(element)) {
                addAll(element, "");
            } else {
                try (FileSystem jar = FileSystems.newFileSystem(element)) {
                    addAll(jar.getPath("/"), String.valueOf(element.getFileName()));
                }
            }
        }
    }

    static boolean isOurs(String name) {
        return name.startsWith("hearthcast/");
    }

    private void addAll(Path root, String jar) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String name = root.relativize(file).toString();
                if (!LEFT_OUT.matcher(name).matches()) {
                    add(name, Files.readAllBytes(file), jar);
                }
            }
        }
    }

    private void add(String name, byte[] content, String jar) {
        if (name.endsWith(CLASS)) {
            classes.putIfAbsent(name.substring(0, name.length() - CLASS.length()), content);
        } else if (LEGAL.matcher(name).matches()) {
            resources.put(name.replace("/", "/licences/" + jar + "/"), content);
        } else if (!name.startsWith("META-INF/services/")) {
            resources.putIfAbsent(name, content);
        } else if (!new String(content, UTF_8).startsWith("hearthcast.")) {
            // Our own services are the plug-ins, which need JDK 25.
            resources.merge(
                    name, content, (a, b) -> (new String(a, UTF_8) + "\n" + new String(b, UTF_8)).getBytes(UTF_8));
        }
    }
}
