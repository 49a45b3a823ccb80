package hearthcast.backport.tool;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.common.process.Bundled;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Where the backported box runs. */
enum Platform {
    /** As {@code javac --release 21} sees it, less the foreign functions that were a preview there. */
    JAVA_21 {
        @Override
        Universe api() throws IOException {
            Pattern ofRelease21 = Pattern.compile("\\w*L\\w*/[^/]+/(?!java/lang/foreign/)(.*)\\.sig");
            Map<String, byte[]> files = new HashMap<>();
            try (ZipFile symbols = new ZipFile(
                    Path.of(System.getProperty("java.home"), "lib", "ct.sym").toFile())) {
                for (ZipEntry entry : Collections.list(symbols.entries())) {
                    Matcher name = ofRelease21.matcher(entry.getName());
                    if (name.matches()) {
                        files.put(name.group(1), symbols.getInputStream(entry).readAllBytes());
                    }
                }
            }
            return new Universe(name -> Optional.ofNullable(files.get(name))
                    .map(Outline::withoutCode)
                    .map(Outline::of));
        }
    },

    /** From API 29, with the methods that D8 supplies. {@code tools/devices/AndroidApi.java} writes the list. */
    ANDROID {
        @Override
        Universe api() throws IOException {
            Map<String, Outline> types = new HashMap<>();
            try (InputStream list = new GZIPInputStream(
                    Objects.requireNonNull(Platform.class.getResourceAsStream("android-29.txt.gz")))) {
                String text = new String(list.readAllBytes(), UTF_8) + Bundled.text(FOLDER + "desugared.txt");
                for (String block : text.replaceAll("(?m)^#.*\n", "").split("\n(?! )", -1)) {
                    List<String> lines = List.of(block.split("\n ", -1));
                    List<String> head = List.of(lines.getFirst().split(" ", -1));
                    types.put(
                            head.getFirst(),
                            new Outline(head.subList(1, head.size()), new HashSet<>(lines.subList(1, lines.size()))));
                }
            }
            return new Universe(name -> Optional.ofNullable(types.get(name)));
        }
    };

    static final String FOLDER = "/hearthcast/backport/tool/";

    abstract Universe api() throws IOException;

    /** The JDK that the box was compiled against. */
    static Universe host() {
        return new Universe(name -> {
            try (InputStream file = ClassLoader.getPlatformClassLoader().getResourceAsStream(name + ".class")) {
                return file == null
                        ? Optional.empty()
                        : Optional.of(Outline.of(Outline.withoutCode(file.readAllBytes())));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
