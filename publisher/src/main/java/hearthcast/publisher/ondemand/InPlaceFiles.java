package hearthcast.publisher.ondemand;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.origin.host.Relister;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.SourceAccess.Top;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Input.Flag;
import hearthcast.publisher.read.Input.Keys;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Presentation;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Address;
import hearthcast.publisher.read.WebFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An in-place title's files as its source lists them now, for an origin whose links have expired. A file is found again by
 * its path if the title has the source's own, and otherwise by its place in its playlist or representation. The index says
 * which segments it holds.
 */
public final class InPlaceFiles implements Relister.Relisted {
    /** As patient as {@code publish} was with the store, but the origin tries again by itself. */
    private static final Patience PATIENCE = new Patience(WebFolder.ON_DEMAND.stall(), 10, 1);

    /** A title may hold a segment that starts just after its period's end. */
    private static final long SPARE_MS = 30_000;

    private record Place(Reference file, Piece piece) {}

    private final PackageFiles source;
    private final Map<Long, Place> places = new HashMap<>();

    private InPlaceFiles(int title, TitleIndex index, SourceAccess access) {
        List<Top> tops = access.session().tops();
        List<String> urls = tops.stream()
                .map(top -> WebFolder.absolute(null, top.url().toString()).toString())
                .toList();
        Keys keys = Keys.valueOf(tops.getFirst().keys());
        // No home sees this reading, and each segment is held to its hash.
        source = new PackageFiles(
                new Input(urls, access, keys, Flag.PUBLIC_URLS, Flag.ANY_FORMAT, Flag.ACCEPT_UNFRAMED, Flag.UNSEEN),
                false,
                PATIENCE);
        // A further top manifest may have had its name made up.
        List<Reference> named =
                tops.getFirst().publicUrls() ? source.tops() : new PackageFiles(new Input(urls, access), false).tops();
        NavigableSet<String> unmatched = topsOf(index);
        List<Reference> lost = new ArrayList<>();
        for (int i = 0; i < named.size(); i++) {
            Reference top = (index.playlists().containsKey(named.get(i).path()) ? named : source.tops()).get(i);
            if (index.playlists().containsKey(top.path())) {
                unmatched.remove(top.path());
                add(title, index, top);
            } else {
                lost.add(top);
            }
        }
        // Another release gave those other names, so each is the one of the remaining tops that ends most like its URL.
        for (Reference top : lost) {
            String own = Objects.requireNonNull(top.url()).getPath();
            String path = unmatched.stream()
                    .max(Comparator.comparingInt(one -> sharedEnd(one, own)))
                    .orElse(top.path());
            unmatched.remove(path);
            add(title, index, Reference.whole(Kind.PLAYLIST, path, top.url(), ""));
        }
    }

    /** The paths of the manifests that no other lists. */
    private static NavigableSet<String> topsOf(TitleIndex index) {
        NavigableSet<String> tops = new TreeSet<>(index.playlists().keySet());
        index.playlists().forEach((path, text) -> {
            if (!TitleIndex.isMpd(text) && !text.contains("#EXTINF")) {
                PublishedNames.read(path, text).references().forEach(listed -> tops.remove(listed.path()));
            }
        });
        return tops;
    }

    private static int sharedEnd(String one, String other) {
        return (int) IntStream.rangeClosed(1, Math.min(one.length(), other.length()))
                .takeWhile(back -> one.charAt(one.length() - back) == other.charAt(other.length() - back))
                .count();
    }

    private void add(int title, TitleIndex index, Reference top) {
        String published = index.playlists().get(top.path());
        if (published != null && !TitleIndex.isMpd(published)) {
            source.variants(top).adopt(PublishedNames.read(top.path(), published));
        }
        Presentation now = Presentation.read(source, top);
        // Each range of a file may have a signature of its own.
        Map<String, NavigableMap<Long, Reference>> listed = new HashMap<>();
        now.references()
                .filter(file -> file.url() != null)
                .forEach(file -> listed.computeIfAbsent(file.path(), _ -> new TreeMap<>())
                        .putIfAbsent(file.offset(), file));
        Map<String, String> paths = new HashMap<>();
        now.texts().forEach((manifest, text) -> {
            List<String> before = filesOf(manifest, index.playlists().getOrDefault(manifest, text));
            List<String> after = filesOf(manifest, text);
            for (int i = 0; i < before.size() && before.size() == after.size(); i++) {
                paths.put(before.get(i), after.get(i));
            }
        });
        listed.keySet().stream().filter(path -> !TrackLayout.hasOwnNames(path)).forEach(path -> paths.put(path, path));
        paths.forEach((path, pathNow) -> {
            NavigableMap<Long, Reference> ranges = listed.get(pathNow);
            if (ranges != null) {
                for (Piece piece : index.files().getOrDefault(path, List.of())) {
                    Map.Entry<Long, Reference> range = ranges.floorEntry(piece.offset());
                    places.put(
                            piece.key(title),
                            new Place((range != null ? range : ranges.firstEntry()).getValue(), piece));
                }
            }
        });
    }

    /** The paths that a manifest for players lists, in order, without its keys. */
    private static List<String> filesOf(String manifest, String text) {
        Stream<Reference> files = TitleIndex.isMpd(text)
                ? new Mpd(manifest, text.getBytes(UTF_8), new PublishedNames(manifest), null)
                        .representations().stream().flatMap(InPlaceFiles::filesOf)
                : PublishedNames.read(manifest, text).references();
        return files.filter(file -> file.kind() == Kind.SEGMENT || file.kind() == Kind.ASSET)
                .map(Reference::path)
                .toList();
    }

    private static Stream<Reference> filesOf(Representation one) {
        Stream<Address> segments = one.isOneFile()
                ? Stream.of(one.file())
                : one.slots(Integer.MIN_VALUE, one.period().durationMs() + SPARE_MS).stream()
                        .map(one::address);
        return Stream.of(Stream.ofNullable(one.initialization()), one.sideFiles().stream(), segments)
                .flatMap(some -> some)
                .map(address -> one.reference(address, Kind.SEGMENT));
    }

    /** See {@link Relister}. */
    public static InPlaceFiles list(int title, TitleIndex index, SourceAccess access) throws IOException {
        try {
            return new InPlaceFiles(title, index, access);
        } catch (BadInput | UncheckedIOException e) {
            throw new IOException("its URLs cannot be renewed: " + e.getMessage(), e);
        }
    }

    @Override
    public byte[] read(long key) throws IOException {
        Place place = places.get(key);
        if (place == null) {
            throw new IOException("its source no longer lists all its files");
        }
        try {
            return source.read(place.file, place.piece.offset(), place.piece.length());
        } catch (BadInput | UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public int segments() {
        return places.size();
    }
}
