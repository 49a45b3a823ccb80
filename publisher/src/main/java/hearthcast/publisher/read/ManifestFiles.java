package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.origin.format.Format;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Tells manifests from other files by their names. */
public final class ManifestFiles {

    private ManifestFiles() {}

    public static boolean isMpdName(String name) {
        return name.toLowerCase(Locale.ROOT).endsWith(".mpd");
    }

    public static List<Path> manifestsIn(Path folder) {
        return list(folder).stream().filter(file -> isManifest(file)).toList();
    }

    /** RFC 8216 allows .m3u too, but so does every music player's list of files. */
    private static boolean isManifest(Path file) {
        String name = String.valueOf(file.getFileName());
        if (!name.matches("(?is).*\\.(m3u8?|mpd)") || !Files.isRegularFile(file)) {
            return false;
        }
        if (!name.matches("(?is).*\\.m3u")) {
            return true;
        }
        try (InputStream in = Files.newInputStream(file)) {
            return new String(in.readNBytes(Format.MAX_HEAD_BYTES), UTF_8).contains("#EXT-X-");
        } catch (IOException _) {
            return true; // Publishing it says what is wrong.
        }
    }

    /** Without hidden files, such as those that macOS leaves beside each real one. A title may begin with three dots. */
    public static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file ->
                            !String.valueOf(file.getFileName()).matches("(?s)\\.(?!\\.\\.).*|__MACOSX|lost\\+found"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new BadInput("cannot list " + folder + ": " + e, e);
        }
    }
}
