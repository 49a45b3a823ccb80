package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.publish.PackageFiles.Content;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the titles in a folder. Each folder with a playlist or MPD in it is a title, named by its path with '-' between
 * the steps. A manifest that lies in the library's own folder is a title named after the file. A CSV file may list
 * titles instead, each on as many rows as it has top manifests.
 */
public final class Library {
    /** Also ends a loop of symbolic links. */
    private static final int MAX_DEPTH = 8;

    private static final List<String> USUAL_NAMES = List.of("master", "manifest", "main", "index", "playlist");

    private final SequencedMap<String, List<String>> titles = new TreeMap<>();

    private Library() {}

    /** Each title's top manifests, by name. */
    public static SequencedMap<String, List<String>> read(Path path) {
        Library library = new Library();
        if (Files.isDirectory(path)) {
            tops(path).forEach(top -> library.add(stem(top), top.toString()));
            library.addFolders(path, "", 1);
        } else {
            CsvFile.read(path, List.of("title", "playlist"), row -> {
                if (row.values().contains("")) {
                    throw new BadInput(row.where() + "the title or the playlist is empty");
                }
                String manifest = row.values().getLast();
                library.add(
                        row.values().getFirst(),
                        manifest.contains("://")
                                ? manifest
                                : path.resolveSibling(manifest).toString());
            });
        }
        if (library.titles.isEmpty()) {
            throw new BadInput(path + " has no playlist or MPD");
        }
        return library.titles;
    }

    private void add(String title, String manifest) {
        titles.computeIfAbsent(title, _ -> new ArrayList<>()).add(manifest);
    }

    static boolean isMpdName(String name) {
        return name.toLowerCase(Locale.ROOT).endsWith(".mpd");
    }

    static List<Path> manifestsIn(Path folder) {
        return list(folder).stream()
                .filter(file ->
                        String.valueOf(file.getFileName()).matches("(?is).*\\.(m3u8|mpd)") && Files.isRegularFile(file))
                .toList();
    }

    private void addFolders(Path parent, String prefix, int depth) {
        for (Path folder : list(parent).stream().filter(Files::isDirectory).toList()) {
            String name = prefix + folder.getFileName();
            List<String> tops = tops(folder).stream().map(Path::toString).toList();
            if (tops.isEmpty() && depth < MAX_DEPTH) {
                addFolders(folder, name + "-", depth + 1);
            } else if (!tops.isEmpty() && titles.putIfAbsent(name, tops) != null) {
                throw new BadInput(tops.getFirst() + " and "
                        + titles.getOrDefault(name, tops).getFirst() + " would both be the title '" + name + "'");
            }
        }
    }

    /** The manifests that no other one lists: HLS first, and a usual name before another. */
    private static List<Path> tops(Path folder) {
        List<Path> manifests = manifestsIn(folder);
        Set<String> listed = new HashSet<>();
        if (manifests.size() > 1) {
            manifests.forEach(manifest -> listed.addAll(listedBy(manifest)));
        }
        return manifests.stream()
                .filter(manifest -> !listed.contains(String.valueOf(manifest.getFileName())))
                .sorted(Comparator.comparing((Path top) -> isMpdName(top.toString()))
                        .thenComparing(top -> !USUAL_NAMES.contains(stem(top))))
                .toList();
    }

    private static List<String> listedBy(Path manifest) {
        try {
            PackageFiles files = new PackageFiles(Input.of(manifest), false);
            Reference top = files.tops().getFirst();
            Content content = files.readManifest(top);
            return Mpd.isMpd(top, content)
                    ? List.of()
                    : PlaylistReader.read(files, top, content, Map.of())
                            .references()
                            .filter(listed -> listed.kind() == Reference.Kind.PLAYLIST
                                    && !listed.path().equals(top.path()))
                            .map(Reference::path)
                            .toList();
        } catch (BadInput _) {
            return List.of(); // Publishing the title says what is wrong.
        }
    }

    /** Without hidden files, such as those that macOS leaves beside each real one. */
    private static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> !String.valueOf(file.getFileName()).matches("(?s)\\..*|__MACOSX|lost\\+found"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new BadInput("cannot list " + folder + ": " + e, e);
        }
    }

    private static String stem(Path file) {
        return String.valueOf(file.getFileName()).replaceFirst("\\.[^.]*$", "");
    }
}
