package hearthcast.app.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The README and the pages under docs/ and lab/docs/. */
final class Manual {
    static final Pattern FENCE = Pattern.compile("^ *```([^\\n]*)\\n(.*?)^ *```", Pattern.DOTALL | Pattern.MULTILINE);

    /** A fenced block. Its kind is {@code sh run} if it is to be run, and not only parsed. */
    record Block(Path page, String kind, String text) {}

    private Manual() {}

    static List<Path> pages() throws IOException {
        try (Stream<Path> top = Files.list(Path.of(""));
                Stream<Path> docs = Files.list(Path.of("docs"));
                Stream<Path> lab = Files.list(Path.of("lab/docs"))) {
            return Stream.concat(
                            top.filter(page -> page.endsWith("README.md") || page.endsWith("CHANGELOG.md")),
                            Stream.concat(docs, lab).sorted())
                    .filter(page -> page.toString().endsWith(".md"))
                    .toList();
        }
    }

    static List<Block> blocks(Path page) {
        return FENCE.matcher(read(page))
                .results()
                .map(found -> new Block(page, found.group(1).strip(), found.group(2)))
                .toList();
    }

    static String prose(Path page) {
        return FENCE.matcher(read(page)).replaceAll("");
    }

    static String read(Path page) {
        try {
            return Files.readString(page);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
