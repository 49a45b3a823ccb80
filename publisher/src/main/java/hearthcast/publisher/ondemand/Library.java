package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.publisher.read.ManifestFiles;
import hearthcast.publisher.read.ManifestLinks;
import hearthcast.server.csv.CsvFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the titles in a folder. Each folder with a playlist or MPD that no title above it uses is a title, named by its path with '-' between
 * the steps. A manifest that lies in the library's own folder is a title named after the file. A CSV file may list
 * titles instead, each on as many rows as it has top manifests.
 */
public final class Library {
    private static final List<String> USUAL_NAMES = List.of("master", "manifest", "main", "index", "playlist");

    private final SequencedMap<String, List<String>> titles = new TreeMap<>();

    private final Consumer<String> notices;

    private Library(Consumer<String> notices) {
        this.notices = notices;
    }

    /** Each title's top manifests, by name. */
    public static SequencedMap<String, List<String>> read(Path path, Consumer<String> notices) {
        Library library = new Library(notices);
        if (Files.isDirectory(path)) {
            ManifestLinks links = new ManifestLinks(ManifestFiles.manifestsIn(path), false);
            links.tops().stream()
                    .sorted(Comparator.comparing(top -> ManifestFiles.isMpdName(top.toString())))
                    .forEach(top -> library.add(stem(top), top.toString()));
            library.addFolders(path, "", links.listed(), List.of(real(path)), false, null);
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
        titles.computeIfAbsent(Normalizer.normalize(title, Normalizer.Form.NFC), _ -> new ArrayList<>())
                .add(manifest);
    }

    /**
     * @param used the playlists of the titles above, which make no titles of their own
     * @param above those folders, since a symbolic link may lead back to one
     * @param isInTitle whether the parent is in a title's folder, where private folders are to be expected
     * @param unread a top playlist above that cannot be read, whose renditions would pass for titles
     */
    private void addFolders(
            Path parent, String prefix, Set<Path> used, List<Path> above, boolean isInTitle, @Nullable Path unread) {
        for (Path folder :
                ManifestFiles.list(parent).stream().filter(Files::isDirectory).toList()) {
            if (isInTitle && !(Files.isReadable(folder) && Files.isExecutable(folder))) {
                notices.accept("Cannot look for titles in " + folder + ": permission denied.");
                continue;
            }
            Path real = real(folder);
            if (above.contains(real)) {
                continue;
            }
            String name = Normalizer.normalize(prefix + folder.getFileName(), Normalizer.Form.NFC);
            List<Path> manifests = ManifestFiles.manifestsIn(folder);
            Set<Path> usedBelow = new HashSet<>(used);
            ManifestLinks links = new ManifestLinks(manifests, true);
            Path unreadBelow = unread;
            // Beside a rendition, a playlist that nothing lists is a spare, as of I-frames, unless it has its own.
            boolean isUnused = !manifests.isEmpty() && manifests.stream().noneMatch(used::contains);
            if ((isUnused && unread == null)
                    || links.tops().stream().anyMatch(top -> !used.contains(top) && links.hasRenditions(top))) {
                addFolder(name, links);
                usedBelow.addAll(links.listed());
                unreadBelow = links.unreadTop().orElse(unread);
            } else if (isUnused) {
                notices.accept(folder + " is left out: it may be a rendition of " + unread + ", which cannot be read.");
            }
            addFolders(
                    folder,
                    name + "-",
                    usedBelow,
                    Stream.concat(above.stream(), Stream.of(real)).toList(),
                    isInTitle || !manifests.isEmpty(),
                    unreadBelow);
        }
    }

    /** Key frames come last, HLS first, and a usual name before another. */
    private void addFolder(String name, ManifestLinks links) {
        List<String> sorted = links.tops().stream()
                .sorted(Comparator.comparing(links::hasOnlyKeyFrames)
                        .thenComparing(top -> ManifestFiles.isMpdName(top.toString()))
                        .thenComparing(top -> !USUAL_NAMES.contains(stem(top))))
                .map(Path::toString)
                .toList();
        if (!sorted.isEmpty() && titles.putIfAbsent(name, sorted) != null) {
            throw new BadInput(sorted.getFirst() + " and "
                    + titles.getOrDefault(name, sorted).getFirst() + " would both be the title '" + name + "'");
        }
    }

    private static Path real(Path folder) {
        try {
            return folder.toRealPath();
        } catch (IOException e) {
            throw new BadInput("cannot list " + folder + ": " + e, e);
        }
    }

    private static String stem(Path file) {
        return String.valueOf(file.getFileName()).replaceFirst("\\.[^.]*$", "");
    }
}
