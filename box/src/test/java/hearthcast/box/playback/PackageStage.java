package hearthcast.box.playback;

import hearthcast.core.catalog.Title;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** An on-demand package in a folder or at a scripted CDN, published as "show". */
abstract class PackageStage {
    /** Packets of MPEG-TS with which two encodes may well begin alike. */
    static final String TABLES = ("G" + "\0".repeat(187)).repeat(4);

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @AutoClose
    final Cdn cdn = new Cdn();

    Input.Keys keys = Input.Keys.OPEN_FILES;

    PackageStage() throws IOException {}

    /** Its files keep their paths, so that a test can ask for them by name. */
    Edition edition(String path, String... headers) {
        return new Edition(
                new Input(List.of(cdn.url(path).toString()), cdn.access(headers), keys, Input.Flag.PUBLIC_URLS));
    }

    Title publish(Edition edition) throws Exception {
        return new EditionUpload(cluster, (_, _) -> {}).publish(edition, "show");
    }

    Path write(String path, String text) throws IOException {
        Files.createDirectories(folder.resolve(path).getParent());
        return Files.writeString(folder.resolve(path), text);
    }

    /** The paths that a playlist at the gateway lists. */
    List<String> listed(String playlist) throws Exception {
        return cluster.text("show/" + playlist)
                .lines()
                .filter(line -> !line.startsWith("#"))
                .map(line -> URI.create(playlist).resolve(line).toString())
                .toList();
    }

    /** The whole files that it lists. */
    List<String> played(String playlist) throws Exception {
        List<String> files = new ArrayList<>();
        for (String path : listed(playlist)) {
            files.add(cluster.text("show/" + path));
        }
        return files;
    }

    /** Each segment is its URI, after any tags of its own. */
    static String playlist(String tags, String... segments) {
        return Stream.of(segments)
                .map(one -> "#EXTINF:2,\n" + one + "\n")
                .collect(Collectors.joining("", "#EXTM3U\n" + tags, "#EXT-X-ENDLIST\n"));
    }

    static String master(String... uris) {
        return Stream.of(uris)
                .map(uri -> "#EXT-X-STREAM-INF:BANDWIDTH=1000\n" + uri + "\n")
                .collect(Collectors.joining("", "#EXTM3U\n", ""));
    }
}
