package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.dash.LiveDash;
import hearthcast.publisher.hls.LiveHls;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.LiveManifest;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.Watched;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.Reference;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The top manifests that an encoder keeps writing. Looking at them reads no segment, so one that is only ever looked at
 * tells a waiting publisher how its encoder is doing. For one thread at a time.
 */
final class LiveSource {
    private static final String VARIANT = "#EXT-X-STREAM-INF:";

    /** So many of the last files are asked for their dates, and about as many of the rest. */
    private static final int DATED_FILES = 32;

    private final LiveTitle title;
    private final List<Watched> tops;
    private final Map<Watched, LiveManifest> manifests = new LinkedHashMap<>();
    private @Nullable Adoption adopted;

    LiveSource(LiveTitle title) {
        this.title = title;
        this.tops =
                title.source.tops().stream().map(top -> new Watched(title, top)).toList();
    }

    /** The paths of the top manifests, under the title's URL. */
    List<String> entries() {
        return tops.stream().map(top -> top.file().path()).toList();
    }

    /** Carries on from what another publisher last gave players. Called before the first look. */
    void adopt(Adoption from) {
        adopted = from;
    }

    /** Reads the manifests alone. */
    void look(long nowMs) {
        refresh(false, nowMs);
    }

    /** Also takes the segments that they have added, and tells whether the encoder has written anything. */
    boolean take(long nowMs) {
        return refresh(true, nowMs);
    }

    /** Whether every top manifest has been seen. */
    boolean isOpen() {
        return manifests.size() == tops.size();
    }

    boolean listsSegments() {
        return all(LiveManifest::listsSegments);
    }

    /** Whether players could start. With {@code partly}, it is enough that some rendition has a segment. */
    boolean isReady(boolean partly) {
        return all(manifest -> manifest.isReady(partly));
    }

    /** Whether the encoder says that it has finished. */
    boolean hasEnded() {
        return all(LiveManifest::isEnded);
    }

    /** Whether all that it would take is known to follow what players have had from another publisher. */
    boolean continuesAdopted() {
        return all(LiveManifest::continuesAdopted);
    }

    /** Whether this encoder wrote the last segments that players have had from another publisher. */
    boolean wroteAdopted() {
        return all(LiveManifest::wroteAdopted);
    }

    /** Whether some player of that index would find its playlist or MPD here, and none a playlist of another kind. */
    boolean canFollow(TitleIndex index) {
        List<String> texts = manifests.values().stream()
                .flatMap(manifest -> manifest.reloadedAfter(index).stream())
                .flatMap(path -> Stream.ofNullable(index.playlists().get(path)))
                .toList();
        return !texts.isEmpty() && texts.stream().noneMatch(text -> text.contains(VARIANT));
    }

    /** Whether a top playlist lists playlists in that index and segments here, or the reverse. No player can follow that. */
    boolean hasOtherShapeThan(TitleIndex index) {
        return manifests.entrySet().stream().anyMatch(one -> {
            String path = one.getKey().file().path();
            String text = index.playlists().getOrDefault(path, "");
            Set<String> reloaded = one.getValue().reloaded();
            return !text.isEmpty() && !reloaded.isEmpty() && reloaded.contains(path) == text.contains(VARIANT);
        });
    }

    /** Whether a listed segment has yet to be taken. */
    boolean hasUntaken() {
        return manifests.values().stream().anyMatch(LiveManifest::hasUntaken);
    }

    /** See {@link LiveManifest#isInTurn}. */
    boolean isInTurn() {
        return manifests.values().stream().anyMatch(LiveManifest::isInTurn);
    }

    /** When a segment was last seen to appear, or {@link LiveManifest#NEVER}. */
    long sightedMs() {
        return manifests.values().stream()
                .mapToLong(LiveManifest::sightedMs)
                .max()
                .orElse(LiveManifest.NEVER);
    }

    /** Otherwise all that it lists may be left over from an encoder that has died. */
    boolean isSeenToRun() {
        return sightedMs() != LiveManifest.NEVER;
    }

    /** Reads and drops the segments that only the clock lists, since no manifest says whether they are still made. */
    void sample(long nowMs) {
        manifests.values().stream().filter(LiveManifest::isClocked).forEach(one -> one.refresh(true, nowMs));
        title.files.takeUnsent();
    }

    /** Why some of it cannot be read, if so. */
    @Nullable
    RuntimeException problem() {
        return Stream.concat(
                        tops.stream().map(Watched::problem),
                        manifests.values().stream().map(LiveManifest::problem))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** The longest that a segment lasts. */
    int segmentMs() {
        return manifests.values().stream()
                .mapToInt(LiveManifest::segmentMs)
                .max()
                .orElse(0);
    }

    Stream<Reference> files() {
        return manifests.values().stream().flatMap(LiveManifest::files);
    }

    /**
     * When it stopped: the latest date in a sample of its segments, or 0 if the source does not tell. The last alone would not do: a gap
     * has no file, and a slate or subtitles may have been stored long before.
     */
    long lastWrittenMs() {
        List<Reference> segments =
                files().filter(file -> file.kind() == Reference.Kind.SEGMENT).toList();
        int step = Math.max(1, segments.size() / DATED_FILES);
        return IntStream.range(0, segments.size())
                .filter(at -> at % step == 0 || at >= segments.size() - DATED_FILES)
                .mapToLong(at -> modifiedMs(segments.get(at)))
                .max()
                .orElse(0);
    }

    private long modifiedMs(Reference file) {
        try {
            return title.source.stat(file).modifiedMs();
        } catch (BadInput | UncheckedIOException _) {
            return 0;
        }
    }

    List<LiveTrack> tracks() {
        return manifests.values().stream()
                .flatMap(manifest -> manifest.tracks().stream())
                .filter(track -> track.track() != Track.NONE)
                .toList();
    }

    /** See {@link LiveManifest#render}. */
    Map<String, String> render(boolean ended, int listedTracks) {
        Map<String, String> texts = new HashMap<>();
        manifests
                .values()
                .forEach(manifest -> manifest.render(ended, listedTracks).forEach(texts::putIfAbsent));
        return texts;
    }

    private boolean all(Predicate<LiveManifest> test) {
        return isOpen() && manifests.values().stream().allMatch(test);
    }

    private boolean refresh(boolean takes, long nowMs) {
        for (Watched top : tops) {
            if (!manifests.containsKey(top)) {
                open(top, nowMs);
            }
        }
        boolean changed = false;
        for (LiveManifest manifest : manifests.values()) {
            // It may be the last event's, which the encoder has yet to write over.
            boolean mayBeLeftOver = manifest.isEnded() && !manifest.isReady(true) && !hasEnded();
            changed |= manifest.refresh(takes && !mayBeLeftOver, nowMs);
        }
        return changed;
    }

    private void open(Watched top, long nowMs) {
        Boolean isMpd = top.poll(nowMs, content -> {
            if (content.bytes().length == 0) {
                throw new BadInput(
                        top.file().path() + " is empty",
                        new NoSuchFileException(top.file().path()));
            }
            return Mpd.isMpd(top.file(), content);
        });
        if (isMpd != null) {
            top.forget();
            LiveManifest manifest = isMpd ? new LiveDash(title, top) : new LiveHls(title, top, tops.size() > 1);
            if (adopted != null) {
                manifest.adopt(adopted);
            }
            manifests.put(top, manifest);
            if (tops.size() > 1) {
                manifest.refresh(false, nowMs);
            }
        }
    }
}
