package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.origin.format.Aes128;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.format.Format;
import hearthcast.origin.format.Metadata;
import hearthcast.origin.format.SealedSizes;
import hearthcast.origin.format.Shape;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.HttpSource.Body;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.SourceAccess.Top;
import hearthcast.publisher.read.Locator.Found;
import hearthcast.publisher.read.Locks.Lock;
import hearthcast.publisher.read.Reference.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a package's files, from its folder or over HTTP. Thread-safe. What the operator has to put right is a
 * {@link BadInput}, and a source that cannot be reached an {@link UncheckedIOException}.
 */
public final class PackageFiles {
    public static final int MAX_FILE_BYTES = 128 << 20;

    public static final int MAX_MANIFEST_BYTES = 32 << 20;
    private static final int MAX_KEY_BYTES = 4096;
    private static final int AES_KEY_BYTES = 16;

    /**
     * Bytes as they were at one moment.
     *
     * @param url after redirects; null for a local file
     */
    public record Content(byte[] bytes, Stat stat, @Nullable URI url) {}

    private interface Read<T> {
        T get() throws IOException;
    }

    private final @Nullable PackageFolder folder;
    private final WebFolder web;
    private final boolean live;
    private final Renewal renewal = new Renewal();
    private final Map<String, Variants> variants = new ConcurrentHashMap<>();
    private final Set<Format> segmentFormats = ConcurrentHashMap.newKeySet();
    private final List<Reference> tops = new ArrayList<>();

    public PackageFiles(Input input, boolean live) {
        this(input, live, live ? WebFolder.LIVE : WebFolder.ON_DEMAND);
    }

    public PackageFiles(Input input, boolean live, Patience patience) {
        URI first = Input.url(input.manifests().getFirst());
        folder = first == null ? new PackageFolder(Path.of(input.manifests().getFirst()), live) : null;
        web = new WebFolder(first, input, live, patience, renewal);
        this.live = live;
        input.manifests().stream().distinct().forEach(manifest -> tops.add(top(manifest)));
    }

    public List<Reference> tops() {
        return tops;
    }

    /** Null unless the top manifest is local. */
    public @Nullable Path folder() {
        return folder == null ? null : folder.root();
    }

    /** Whether the failure says only that a file is not there. */
    public static boolean isMissing(RuntimeException e) {
        return e.getCause() instanceof NoSuchFileException
                || (e.getCause() instanceof Refused refused && refused.isMissing());
    }

    public static boolean isDenial(@Nullable RuntimeException e) {
        return e != null && e.getCause() instanceof Refused refused && refused.isDenial();
    }

    /** One line, whatever a name holds. */
    public static BadInput bad(String where, String cause, @Nullable Throwable from) {
        String text = ((where.isEmpty() ? "" : where + ": ") + cause).replaceAll("\\R|\\p{Cntrl}", "?");
        return from == null ? new BadInput(text) : new BadInput(text, from);
    }

    public Locator locator(Reference manifest, Content content) {
        return new PackageLocator(
                folder, web, manifest.path(), content.url, file -> stat(file).size());
    }

    /** Hears of what players do not get because it may hold a token. */
    public void tellTo(Consumer<String> notices) {
        web.tellTo(notices);
    }

    /** Throws {@link BadInput} if a manifest for homes, or its path, has one of the publisher's credentials. */
    public void checkTokens(Map<String, String> texts) {
        SourceTokens tokens = web.tokens(null, null);
        texts.forEach((path, text) -> {
            if (tokens.areIn(path) || tokens.areIn(text)) {
                throw bad(tokens.areIn(path) ? "A manifest's name" : path, SourceTokens.REFUSAL, null);
            }
        });
    }

    /** See {@link WebFolder#onSegmentsOf}. */
    public void onSegmentsOf(int durationMs) {
        web.onSegmentsOf(durationMs);
    }

    WebNames names() {
        return web.names();
    }

    /** What an on-demand top playlist listed when it was last read. */
    public Variants variants(Reference top) {
        return variants.computeIfAbsent(top.path(), _ -> new Variants());
    }

    public boolean has(Input.Flag flag) {
        return web.input().has(flag);
    }

    boolean isLive() {
        return live;
    }

    public boolean allows(@Nullable URI url) {
        return web.allows(url);
    }

    /** With what the source has told so far. */
    public SourceAccess access() {
        return web.access()
                .withTops(tops.stream()
                        .filter(_ -> folder == null)
                        .map(top -> new Top(
                                Objects.requireNonNull(top.url()),
                                web.input().keys().name(),
                                has(Input.Flag.PUBLIC_URLS)))
                        .toList());
    }

    /** Reads the on-demand top manifests. MPDs go first, since a playlist can take a template's names but not give it any. */
    public List<Presentation> readTops() {
        Map<Reference, Presentation> read = new HashMap<>();
        tops.stream()
                .sorted(Comparator.comparing(top -> !ManifestFiles.isMpdName(top.path())))
                .forEach(top -> read.put(top, readTop(top)));
        return tops.stream().map(read::get).toList();
    }

    /** Reads an on-demand top manifest, and again whenever the URLs in it may have expired. */
    private Presentation readTop(Reference top) {
        Presentation read = Presentation.read(this, top);
        renewal.add(read, () -> Presentation.read(this, top));
        return read;
    }

    /** Of the whole file. */
    public Stat stat(Reference file) {
        return head(file).stat;
    }

    /** The same, with its first bytes if it is fetched. */
    public Content head(Reference file) {
        URI url = file.url();
        return guarded(file, () -> {
            if (url == null) {
                return new Content(new byte[0], local().stat(file.path()), null);
            }
            Body body = web.request(url, (http, asked) -> http.head(asked, roleOf(file)));
            return new Content(body.bytes(), body.stat(), body.url());
        });
    }

    public byte[] read(Reference file, long offset, int length) {
        return read(file, offset, length, HttpSource.ANY_SIZE).bytes;
    }

    /** Refused if the file now has another size: it was replaced, or one of the source's answers was not the file. */
    public Content read(Reference file, long offset, int length, long size) {
        URI url = file.url();
        return guarded(file, () -> {
            if (url != null) {
                Body body = web.request(url, (http, asked) -> http.range(asked, offset, length, size, roleOf(file)));
                return forHomes(file, body);
            }
            byte[] bytes = local().read(file.path(), offset, length);
            Stat stat = local().stat(file.path());
            if (size != HttpSource.ANY_SIZE && size != stat.size()) {
                throw new IOException("its size changed while it was being published; " + SteadyReading.WAY_ON);
            }
            return new Content(bytes, stat, null);
        });
    }

    /** Text that is other once the file has been touched or has moved. */
    public String stamp(Reference file, Stat stat) {
        return stat + " " + (file.url() != null ? url(file) : guarded(file, () -> local().changedAt(file.path())));
    }

    /** The bytes that are referred to, in one request. */
    public Content read(Reference file, int maxBytes) {
        URI remote = file.url();
        if (remote != null && !file.isWhole() && file.length() <= maxBytes) {
            return new Content(read(file, file.offset(), (int) file.length()), new Stat(file.length(), "", 0), remote);
        }
        if (remote != null && file.isWhole()) {
            return guarded(
                    file,
                    () -> forHomes(file, web.request(remote, (http, url) -> http.whole(url, maxBytes, roleOf(file)))));
        }
        Stat stat = stat(file);
        long length = end(file, stat.size()) - file.offset();
        if (length > maxBytes) {
            throw bad(file.where(), file.path() + " is larger than " + (maxBytes >> 20) + " MiB", null);
        }
        return new Content(read(file, file.offset(), (int) length), stat, null);
    }

    /** Refuses a file that homes would get as it is, if its text or its metadata repeat a credential. */
    private Content forHomes(Reference file, Body body) {
        boolean isPassedOn =
                (file.kind() == Kind.SEGMENT || file.kind() == Kind.ASSET) && file.role() != FileRole.ANYTHING;
        Format format = isPassedOn ? Format.ofContent(body.bytes()) : Format.EMPTY;
        if (format.isText() && web.tokens(null, null).areInFile(body.bytes(), format)) {
            throw new BadInput(file.shown() + ": " + SourceTokens.REFUSAL);
        }
        if (isPassedOn && !format.isText()) {
            checkMetadata(file, body.bytes());
        }
        return new Content(body.bytes(), body.stat(), body.url());
    }

    /** Of the tokens that the source has listed, only its own counts, or each segment would cost as much as all. */
    private void checkMetadata(Reference file, byte[] media) {
        byte[] metadata = Metadata.of(media);
        if (metadata.length > 0 && web.tokens(file.path(), file.url()).areInFile(metadata, Format.SUBTITLES)) {
            throw new BadInput(file.shown() + ": " + SourceTokens.REFUSAL);
        }
    }

    /** A segment that is being made, to be closed by the caller. Null if its server does not send it in chunks. */
    public @Nullable InputStream asItComes(Reference file) {
        URI url = file.url();
        return guarded(
                        file,
                        () -> url == null
                                ? Optional.of(local().open(file.path()))
                                : web.request(
                                        url, (http, asked) -> Optional.ofNullable(http.asItComes(asked, roleOf(file)))))
                .orElse(null);
    }

    /** For a local file, and cheaper than a failure. */
    public boolean exists(Reference file) {
        return local().exists(new Found(file.path(), null, ""));
    }

    /** A fetched part has to be sound or pictures. Text may be a message, and may have a credential that only the next part completes. */
    public void checkPart(Reference file, byte[] media) {
        if (file.url() != null && media.length > 0 && Format.ofContent(media) != Format.CONTAINER) {
            throw bad(file.where(), file.shown() + ": " + FileRole.SEGMENT.refusal(), null);
        }
        if (file.url() != null) {
            checkMetadata(file, media);
        }
    }

    public Content readManifest(Reference manifest) {
        Content content = read(manifest, MAX_MANIFEST_BYTES);
        if (manifest.path().equals(tops.getFirst().path())) {
            web.onTopReached(content.url);
        }
        return content;
    }

    /** A key's bytes, wherever they were written. */
    public byte[] readKey(Reference key) {
        byte[] embedded = key.url() == null ? key.embedded() : read(key, 1 << 20).bytes;
        long size = embedded != null ? embedded.length : stat(key).size();
        if (size == 0 || size > MAX_KEY_BYTES || (size != AES_KEY_BYTES && PackageKeys.isScript(key.sourceName()))) {
            throw bad(key.where(), key.shown() + " is no key: it has " + size + " bytes", null);
        }
        return embedded != null ? embedded : read(key, 0, (int) size);
    }

    /** Whether a key has to decrypt this segment. A local package is its operator's own, and is taken as it is. */
    public boolean checks(Lock lock) {
        return !has(Input.Flag.ANY_FORMAT)
                && (lock.key().url() != null || lock.segment().url() != null);
    }

    /** Whether the file is held to its role. A local package is its operator's own, and is taken as it is. */
    public boolean judges(Reference file) {
        return file.url() != null && !has(Input.Flag.ANY_FORMAT);
    }

    /** Refuses a fetched segment that cannot be of one rendition with segments of the other shapes. */
    public void checkSegment(Reference file, Shape shape, Set<Shape> others) {
        checkBeside(file, shape, others);
        segmentFormats.add(shape.format());
    }

    /** The same if it is a whole file of sound or video, and {@link SealedSizes} finds that its size does not fit. */
    public void checkSize(Reference file, boolean fits) {
        if (judges(file) && file.isWhole() && !fits) {
            throw bad(file.where(), file.shown() + ": " + file.role().refusal(), null);
        }
    }

    /** The same for a file that may be an initialisation segment, by all the segments so far. */
    public void checkInitialization(Reference file, Shape shape) {
        if (file.role() == FileRole.INITIALIZATION) {
            boolean isAlone = segmentFormats.contains(Format.CONTAINER) && !segmentFormats.contains(shape.format());
            checkBeside(file, shape, isAlone ? Set.of(Shape.CONTAINER) : Set.of());
        }
    }

    private void checkBeside(Reference file, Shape shape, Set<Shape> others) {
        if (judges(file)
                && !(file.role().allows(shape.format()) && others.stream().allMatch(shape::goesWith))) {
            throw bad(file.where(), file.shown() + ": " + file.role().refusal(), null);
        }
    }

    /** A live stream's key, initialisation segment or side file. */
    public byte[] readBeside(Reference file) {
        return file.kind() == Kind.KEY ? readProvenKey(file) : readAsset(file).bytes;
    }

    /** One of those that is no key. */
    public Content readAsset(Reference file) {
        Content content = read(file, MAX_FILE_BYTES);
        checkInitialization(file, Shape.of(content.bytes, content.bytes.length, file.isSealed()));
        return content;
    }

    /** The same as {@link #readKey}, but tried on the key's newest segment, whose beginning is nearly always enough. */
    private byte[] readProvenKey(Reference key) {
        byte[] content = readKey(key);
        Lock lock = key.lock();
        if (lock != null && checks(lock)) {
            Reference segment = lock.segment();
            byte[] head = segment.offset() == 0 ? orEmpty(() -> head(segment)) : new byte[0];
            if (Aes128.tryKey(content, lock.iv(), head, false) != Aes128.Proof.FITS) {
                lock.check(content, orEmpty(() -> read(segment, MAX_FILE_BYTES)), true);
            }
        }
        return content;
    }

    private static byte[] orEmpty(Supplier<Content> read) {
        try {
            return read.get().bytes;
        } catch (BadInput | UncheckedIOException _) {
            return new byte[0]; // The segment's own reader says why.
        }
    }

    private FileRole roleOf(Reference file) {
        return has(Input.Flag.ANY_FORMAT) && file.role() != FileRole.MANIFEST ? FileRole.ANYTHING : file.role();
    }

    /** Where the bytes end in a file of this size. */
    public static long end(Reference file, long size) {
        long end = file.isWhole() ? size : file.offset() + file.length();
        if (end > size) {
            throw bad(file.where(), "the range ends at byte " + end + ", but " + file.shown() + " has " + size, null);
        }
        return end;
    }

    /** The URL as it is requested, or null for a local file. */
    public @Nullable URI url(Reference file) {
        return file.url() == null ? null : web.asRequested(file.url());
    }

    private Reference top(String manifest) {
        if (Input.url(manifest) != null) {
            Found found = web.locate("", null, manifest, Kind.PLAYLIST, false);
            return Reference.whole(Kind.PLAYLIST, found.path(), found.url(), "");
        }
        if (folder == null) {
            throw new BadInput(manifest + " is a local file, but the first playlist is not");
        }
        return Reference.whole(Kind.PLAYLIST, folder.pathOf(Path.of(manifest)), null, "");
    }

    private PackageFolder local() {
        return Objects.requireNonNull(folder);
    }

    private static <T> T guarded(Reference file, Read<T> read) {
        try {
            return read.get();
        } catch (NoSuchFileException e) {
            String hint = file.path().contains("\uFFFD") ? " (the playlist is not UTF-8)" : "";
            throw file.where().isEmpty()
                    ? bad(file.path(), "no such file", e)
                    : bad(file.where(), "no such file: " + file.path() + hint, e);
        } catch (Refused e) {
            String hint = e.isDenial() ? "; --header sends credentials" : "";
            throw bad(file.where(), e.getMessage() + hint, e);
        } catch (BadInput e) {
            throw bad(file.where(), String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            if (file.url() != null) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
            String cause = switch (e) {
                case AccessDeniedException _ -> "permission denied";
                case FileSystemException other -> other.getReason();
                default -> e.getMessage();
            };
            throw bad(file.where(), "cannot read " + file.path() + ": " + cause, e);
        }
    }
}
