package hearthcast.publisher.read;

import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Leads from the URIs of a playlist that has been published to the index's names. */
public record PublishedNames(String from) implements Locator {
    public static final Pattern VERSION = Pattern.compile("[?&]" + TrackLayout.VERSION_PARAMETER + "=([0-9]+)");

    public static Playlist read(String path, String text) {
        return PlaylistReader.read(new PublishedNames(path), path, text, imported(text));
    }

    @Override
    public Found locate(String uri, Reference.Kind kind, boolean ranged) {
        String path = Objects.requireNonNullElse(Locator.resolve(from, Uris.decode(Uris.path(uri))), "");
        Matcher version = VERSION.matcher(uri);
        return new Found(version.find() ? TrackLayout.versioned(path, version.group(1)) : path, null, uri);
    }

    @Override
    public @Nullable String elsewhere(String uri) {
        return Uris.isAbsolute(uri) ? uri : null;
    }

    /** A published playlist's URIs have their variables filled in, so what it imports no longer matters. */
    private static Map<String, String> imported(String text) {
        return PlaylistLine.split(text).stream()
                .flatMap(line -> Stream.ofNullable(line.attribute("IMPORT")))
                .collect(Collectors.toMap(name -> name, _ -> "", (a, _) -> a));
    }
}
