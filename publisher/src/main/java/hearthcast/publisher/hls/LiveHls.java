package hearthcast.publisher.hls;

import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.Track;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.hls.LivePlaylist.Standing;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveManifest;
import hearthcast.publisher.live.LiveRounds;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.Watched;
import hearthcast.publisher.read.HlsPackage;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Grade;
import hearthcast.publisher.read.Variants;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A live HLS package. Its packager may rewrite the multivariant playlist as it learns its rungs, and may list a media
 * playlist before writing it, so players are offered the variants that can be played.
 */
public final class LiveHls implements LiveManifest {
    /** How often a fetched top playlist is read while its rungs are well. Each read may open a session at an ad server. */
    private static final long TOP_EVERY_MS = 10_000;

    private static final int SILENT_SEGMENTS = 3;

    /** A top playlist as players get it, and the keys and side files that it names. */
    private record Top(Playlist playlist, List<Placed> files) {}

    private final LiveTitle title;
    private final LiveTitle.Trouble trouble;
    private final LiveRounds<Watched, Optional<Top>> topRounds = new LiveRounds<>();
    private final LiveRounds<LivePlaylist, Boolean> rounds = new LiveRounds<>();
    private final Variants variants = new Variants();
    private final Renames renames = new Renames();
    private final LiveSeams seams = new LiveSeams();
    private final StandIn standIn = new StandIn();
    private final Watched top;
    private final boolean sharesTracks;

    /** By path. One that is no longer listed is still followed, for the players that are on it. */
    private final Map<String, LivePlaylist> media = new LinkedHashMap<>();

    /** By path, those of another publisher that this encoder's top playlist has yet to name. Players keep them meanwhile. */
    private final Map<String, LivePlaylist> awaited = new HashMap<>();

    private @Nullable Playlist multivariant;
    private volatile List<LivePlaylist> listed = List.of();
    private List<Placed> sessionFiles = List.of();
    private @Nullable Adoption adoption;
    private String offered = "";
    /** That of the last media playlist under the top's name, which the next takes over. */
    private int loneTrack = Track.NONE;

    private long openedMs;
    private long refreshedMs;
    private long ladderSinceMs = Long.MAX_VALUE;
    private long topDueMs = Long.MIN_VALUE;

    /** @param sharesTracks whether the title has another manifest, which may have the same segments */
    public LiveHls(LiveTitle title, Watched top, boolean sharesTracks) {
        this.title = title;
        this.trouble = title.new Trouble();
        this.top = top;
        this.sharesTracks = sharesTracks;
    }

    @Override
    public boolean refresh(boolean takes, long nowMs) {
        refreshedMs = nowMs;
        followIntoLadder(nowMs);
        followOutOfLadder(nowMs);
        List<LivePlaylist> earlier = List.copyOf(media.values());
        boolean relisted = !media.containsKey(top.file().path()) && refreshTop(nowMs);
        // A new playlist may come of a restart, so the others go first and it follows their numbering.
        boolean joins = relisted && !earlier.isEmpty() && !earlier.containsAll(listed);
        if (joins) {
            earlier.forEach(LivePlaylist::hurry);
        }
        if (earlier.isEmpty()) {
            openedMs = nowMs;
            relisted |= refreshMedia(_ -> true, _ -> false, nowMs);
        }
        if (tracks().stream().anyMatch(LiveTrack::isSound)) {
            title.needsDates = standings().noneMatch(Standing::isDated);
        }
        List<LivePlaylist> waiting = waiting(nowMs);
        return refreshMedia(one -> !joins || earlier.contains(one), one -> takes && !waiting.contains(one), nowMs)
                || relisted;
    }

    private boolean refreshMedia(Predicate<LivePlaylist> isDue, Predicate<LivePlaylist> takes, long nowMs) {
        Map<String, String> imports = multivariant == null ? Map.of() : multivariant.variables();
        Collection<LivePlaylist> all = media.values();
        if (all.stream().noneMatch(LivePlaylist::isFetched)) {
            List<LivePlaylist> due = all.stream().filter(isDue).collect(Collectors.toCollection(ArrayList::new));
            boolean changed = false;
            for (LivePlaylist one : due) {
                changed |= one.look(imports, takes.test(one), nowMs);
            }
            // A new run is placed by those that go on. Pictures decide on a seam, and the longest leaves room for all.
            due.sort(Comparator.comparing((LivePlaylist one) -> one.newRunLength() > 0)
                    .thenComparing(one -> !one.seams().hasPictures())
                    .thenComparingInt(one -> -one.newRunLength()));
            for (LivePlaylist one : due) {
                changed |= one.settle(takes.test(one), nowMs);
            }
            return changed;
        }
        rounds.retain(all);
        all.forEach(one -> rounds.start(one, () -> {
            boolean changed = isDue.test(one) && one.look(imports, takes.test(one), nowMs);
            return (isDue.test(one) && one.settle(takes.test(one), nowMs)) || changed;
        }));
        return rounds.await(all.size() == 1, nowMs).contains(true);
    }

    /**
     * Those that are not to begin yet. One that is found finished while others run may be the last event's, which the encoder has yet
     * to write over. One that another publisher did not have follows the numbering of those that it had. Only pictures tell whether that
     * one had this encoder, and they go first, to show a playlist with a shorter listing what it has missed.
     */
    private List<LivePlaylist> waiting(long nowMs) {
        List<LivePlaylist> judges = listed.stream()
                .filter(one -> nowMs - openedMs < silenceMs() && one.isAdopted() && hasPictures(one))
                .toList();
        if (judges.stream().map(LivePlaylist::standing).anyMatch(one -> one.continuesAdopted() && one.hasUntaken())) {
            return listed.stream()
                    .filter(one -> !one.standing().continuesAdopted())
                    .toList();
        }
        if (judges.stream()
                .anyMatch(one -> !seams.hasVerdict() || one.standing().hasUntaken())) {
            return listed.stream().filter(one -> !judges.contains(one)).toList();
        }
        List<LivePlaylist> fresh =
                listed.stream().filter(one -> !one.hasSegments()).toList();
        boolean follows = fresh.size() < listed.size() && !hasTaken() && nowMs - openedMs < silenceMs();
        return fresh.isEmpty() || isEnded() || standings().allMatch(Standing::isEnded)
                ? List.of()
                : fresh.stream()
                        .filter(one -> follows || one.standing().mayBeLeftOver())
                        .toList();
    }

    @Override
    public boolean listsSegments() {
        return listed.stream().anyMatch(one -> one.standing().isRunning() && isVariant(one));
    }

    /** A playlist that is still being refreshed may be reading a backlog that its standing does not show yet. */
    @Override
    public boolean hasUntaken() {
        return standings().anyMatch(Standing::hasUntaken) || listed.stream().anyMatch(rounds::isRunning);
    }

    @Override
    public boolean isInTurn() {
        return seams.isInTurn(refreshedMs);
    }

    @Override
    public long sightedMs() {
        return standings().mapToLong(Standing::sightedMs).max().orElse(NEVER);
    }

    @Override
    public boolean continuesAdopted() {
        List<Standing> known = listed.stream()
                .filter(one -> one.hasSegments()
                        && adoption != null
                        && adoption.index().playlists().containsKey(one.path()))
                .map(LivePlaylist::standing)
                .filter(Standing::isRead)
                .toList();
        return seams.hasVerdict() && !known.isEmpty() && known.stream().allMatch(Standing::continuesAdopted);
    }

    @Override
    public boolean wroteAdopted() {
        return seams.isSameEncoder() && continuesAdopted();
    }

    @Override
    public Set<String> reloaded() {
        return Set.copyOf(media.keySet());
    }

    @Override
    public Set<String> reloadedAfter(TitleIndex index) {
        String published = index.playlists().get(top.file().path());
        if (multivariant == null || published == null) {
            return reloaded();
        }
        Playlist theirs = PublishedNames.read(top.file().path(), published);
        Variants fetched = new Variants();
        fetched.adopt(theirs);
        Renames local = new Renames();
        local.adopt(theirs);
        return local.named(
                        fetched.named(multivariant),
                        path -> LiveWindow.saysEvent(index.playlists().getOrDefault(path, "")))
                .references()
                .filter(file -> file.kind() == Kind.PLAYLIST)
                .map(Reference::path)
                .collect(Collectors.toSet());
    }

    @Override
    public boolean isReady(boolean partly) {
        return listed.stream().anyMatch(one -> one.hasBegun() && isVariant(one))
                && (partly
                        || listed.stream()
                                .allMatch(one -> isVariant(one)
                                        ? one.hasBegun()
                                        : one.standing().isRead()));
    }

    @Override
    public @Nullable RuntimeException problem() {
        return Stream.concat(
                        Stream.of(top.problem(), trouble.last()).filter(Objects::nonNull),
                        standings().flatMap(one -> Stream.ofNullable(one.problem())))
                .findFirst()
                .orElse(null);
    }

    /** A playlist that fell silent while a rung went on to its end is not waited for. One that outlived that rung may return. */
    @Override
    public boolean isEnded() {
        List<Standing> ends = listed.stream()
                .filter(one -> one.standing().isEnded() && isVariant(one))
                .map(LivePlaylist::standing)
                .toList();
        List<Standing> running = standings().filter(Standing::isRunning).toList();
        return !running.isEmpty()
                && running.stream()
                        .allMatch(one -> one.isEnded() || ends.stream().anyMatch(end -> diedBefore(one, end)));
    }

    /** Of what happened before this publisher began, only the numbers tell. */
    private boolean diedBefore(Standing one, Standing end) {
        return Math.max(one.sightedMs(), openedMs) < refreshedMs - silenceMs()
                && (end.sightedMs() == NEVER
                        ? one.sightedMs() == NEVER && one.newest() <= end.newest()
                        : one.sightedMs() <= end.sightedMs() + segmentMs() / 2);
    }

    @Override
    public int segmentMs() {
        return listed.stream()
                .filter(this::isVariant)
                .mapToInt(one -> one.standing().segmentMs())
                .max()
                .orElse(0);
    }

    private boolean hasTaken() {
        return tracks().stream().anyMatch(track -> !track.run().isEmpty());
    }

    private long silenceMs() {
        return (long) SILENT_SEGMENTS * segmentMs();
    }

    private Stream<Standing> standings() {
        return listed.stream().map(LivePlaylist::standing);
    }

    @Override
    public Stream<Reference> files() {
        return listed.stream().flatMap(LivePlaylist::files);
    }

    @Override
    public List<LiveTrack> tracks() {
        return listed.stream().map(LivePlaylist::track).toList();
    }

    @Override
    public Map<String, String> render(boolean ended, int listedTracks) {
        Map<String, String> texts = new HashMap<>();
        Stream.concat(awaited.values().stream(), media.values().stream())
                .forEach(playlist -> texts.put(playlist.path(), playlist.render(ended, segmentMs())));
        if (multivariant != null) {
            sessionFiles.forEach(title.files::listInTop);
            boolean known = tracks().stream().allMatch(one -> one.track() < listedTracks);
            if (offered.isEmpty() || (known && isReady(true))) {
                offered =
                        multivariant.without(item -> isUnplayable(item, ended)).text();
            }
        }
        LivePlaylist lone = media.get(top.file().path());
        if (lone != null && lone.track().hasHadSegments() && lone.track().track() < listedTracks) {
            offered = "";
        }
        if (multivariant != null || !offered.isEmpty()) {
            texts.put(top.file().path(), offered);
        }
        return texts;
    }

    @Override
    public void adopt(Adoption from) {
        adoption = from;
        Map<String, String> texts = from.index().playlists();
        offered = texts.getOrDefault(top.file().path(), "");
        Playlist published = PublishedNames.read(top.file().path(), offered.isEmpty() ? "#EXTM3U\n" : offered);
        variants.adopt(published);
        renames.adopt(published);
        Set<String> named = published.references().map(Reference::path).collect(Collectors.toSet());
        List<String> otherTops = title.source.tops().stream()
                .map(Reference::path)
                .filter(path -> !path.equals(top.file().path()) && !TitleIndex.isMpd(texts.getOrDefault(path, "")))
                .toList();
        texts.forEach((path, text) -> {
            boolean isTop = path.equals(top.file().path());
            boolean isNamed = isTop ? !published.isMultivariant() : named.contains(path);
            if (isNamed || (!isTop && otherTops.isEmpty() && text.contains("#EXTINF"))) {
                LivePlaylist playlist =
                        newPlaylist(isTop ? top : new Watched(title, Reference.whole(Kind.PLAYLIST, path, null, path)));
                playlist.adopt(text, from);
                awaited.put(path, playlist);
            }
        });
    }

    private LivePlaylist newPlaylist(Watched file) {
        return new LivePlaylist(title, file, seams, this::isInUse);
    }

    /** A lone media playlist may become a top playlist. Players keep the last one until a variant can be played. */
    private void followIntoLadder(long nowMs) {
        LivePlaylist lone = multivariant == null ? media.get(top.file().path()) : null;
        ladderSinceMs = lone != null && lone.listsPlaylists() ? Math.min(ladderSinceMs, nowMs) : Long.MAX_VALUE;
        if (lone != null && ladderSinceMs <= nowMs - silenceMs() && !rounds.isRunning(lone)) {
            title.notices.accept(lone.path() + " now lists playlists; players will have to load it again");
            offered = lone.hasSegments() ? lone.render(false, segmentMs()) : "";
            media.remove(lone.path());
            lone.seams().remove();
            loneTrack = lone.track().track();
            listed = List.of();
            topDueMs = Long.MIN_VALUE;
        }
    }

    /** The variants stay for the players that are on them, in case they return. */
    private void followOutOfLadder(long nowMs) {
        if (multivariant != null
                && !topRounds.isRunning(top)
                && top.problem() != null
                && standIn.hasTakenOver(Math.max(sightedMs(), openedMs), isEnded(), silenceMs(), nowMs)) {
            title.notices.accept(top.file().path() + " now lists segments; players will have to load it again");
            multivariant = null;
            listed = List.of(follow(top.file(), null));
        }
    }

    private boolean refreshTop(long nowMs) {
        boolean isRunning = topRounds.isRunning(top);
        if (!isRunning && top.isFetched() && nowMs < topDueMs && standings().allMatch(Standing::isWell)) {
            return false;
        }
        Playlist before = multivariant;
        Supplier<Optional<Top>> poll = () -> Optional.ofNullable(top.poll(
                nowMs,
                content -> readTop(
                        PlaylistReader.read(title.source, top.file(), content, Map.of()), before != null, nowMs)));
        List<Optional<Top>> polled;
        if (before == null || !top.isFetched()) {
            polled = List.of(poll.get());
        } else {
            // Its rungs need not wait for it.
            topRounds.start(top, poll::get);
            polled = topRounds.await(false, nowMs);
        }
        if (polled.isEmpty()) {
            return false;
        }
        topDueMs = top.askedMs() + (before == null && top.problem() != null ? 0 : TOP_EVERY_MS);
        Playlist read =
                polled.getFirst().map(one -> trouble.attempt(() -> onTop(one))).orElse(null);
        if (read != null && multivariant == null) {
            top.forget(); // It is the one media playlist, which goes on in the same session.
        }
        return read != null
                && (!top.isFetched() || before == null || !before.text().equals(read.text()));
    }

    private Top readTop(Playlist read, boolean hadVariants, long nowMs) {
        standIn.onRead(read, nowMs);
        if (!read.isMultivariant()) {
            if (hadVariants || !(read.has("EXTINF") || read.has("EXT-X-TARGETDURATION"))) {
                throw PackageFiles.bad("", read.path() + " lists no variants", null);
            }
            return new Top(read, List.of());
        }
        // An I-frame playlist points into segments that are each published whole, a moment apart from it.
        Playlist playable =
                variants.named(read.without(item -> item.line().tag().equals("EXT-X-I-FRAME-STREAM-INF")));
        List<Placed> placed = new ArrayList<>();
        List<Item> lacking = new ArrayList<>();
        for (Item item : playable.items()) {
            Reference file = item.reference();
            if (HlsPackage.isMissingExtra(title.source, item, title.notices)) {
                lacking.add(item);
            } else if (file != null && file.kind() != Kind.PLAYLIST) {
                placed.add(title.place(file));
            }
        }
        return new Top(playable.without(lacking::contains), placed);
    }

    private Playlist onTop(Top read) {
        Playlist kept = renames.named(read.playlist, path -> {
            LivePlaylist known = media.getOrDefault(path, awaited.get(path));
            return known != null && known.saysEvent();
        });
        if (!kept.isMultivariant()) {
            listed = List.of(follow(top.file(), null));
            listed.getFirst().seams().setPictures(true);
            return kept;
        }
        Stream.ofNullable(awaited.remove(top.file().path()))
                .forEach(lone -> lone.seams().remove());
        listed = kept.references()
                .filter(file -> file.kind() == Kind.PLAYLIST)
                .map(file -> follow(file, kept))
                .distinct()
                .toList();
        for (LivePlaylist one : List.copyOf(media.values())) {
            if (!one.standing().isRead() && !one.hasSegments() && !listed.contains(one)) {
                media.remove(one.path());
                one.seams().remove();
            }
        }
        variants.forget(path -> !media.containsKey(path) && !awaited.containsKey(path));
        sessionFiles = read.files;
        multivariant = kept;
        listed.forEach(one -> one.seams().setPictures(hasPictures(one)));
        return kept;
    }

    private LivePlaylist follow(Reference file, @Nullable Playlist listing) {
        LivePlaylist playlist = media.computeIfAbsent(file.path(), path -> {
            LivePlaylist fresh = awaited.remove(path);
            if (fresh == null) {
                fresh = newPlaylist(listing == null ? top : new Watched(title, file));
                if (listing == null && loneTrack != Track.NONE) {
                    fresh.track().adopt(loneTrack, title.files.nextSequence(loneTrack) - 1);
                }
            }
            if (!sharesTracks && fresh.track().track() == Track.NONE) {
                fresh.track().claimTrack();
            }
            return fresh;
        });
        playlist.moveTo(renames.fileOf(file));
        playlist.track()
                .setGrade(
                        listing == null ? null : listing.gradeOf(file.path()),
                        listing != null && listing.isAudio(file.path()),
                        listing == null ? FileRole.SEGMENT : listing.roleOf(file.path()));
        return playlist;
    }

    /** Whether it never ended, and another rung of its ladder went on to the end. */
    private boolean isOutlived(LivePlaylist playlist) {
        Grade own = playlist.track().grade();
        return own != null
                && !playlist.standing().isEnded()
                && listed.stream()
                        .filter(other -> other.standing().isEnded()
                                && other.hasSegments()
                                && wentFurther(other.standing(), playlist.standing()))
                        .flatMap(other -> Stream.ofNullable(other.track().grade()))
                        .anyMatch(other -> other.ladder().equals(own.ladder()));
    }

    private boolean wentFurther(Standing end, Standing other) {
        return end.sightedMs() == NEVER
                ? end.newest() > other.newest()
                : end.sightedMs() - segmentMs() * 3L / 2 > other.sightedMs();
    }

    private boolean isInUse(int track) {
        return listed.stream().anyMatch(one -> one.track().track() == track);
    }

    /** If no variant says that it has any, each may. Where all are sound, that stands for them. */
    private boolean hasPictures(LivePlaylist playlist) {
        List<Item> shown = multivariant == null
                ? List.of()
                : multivariant.items().stream()
                        .filter(item ->
                                item.described() != null && item.described().attribute("RESOLUTION") != null)
                        .toList();
        boolean isRadio = listed.stream()
                .filter(this::isVariant)
                .allMatch(one -> one.track().isSound());
        return shown.isEmpty()
                ? isVariant(playlist) && (isRadio || !playlist.track().isSound())
                : shown.stream().anyMatch(item -> item.lists(playlist.path()));
    }

    private boolean isVariant(LivePlaylist playlist) {
        return multivariant == null
                || multivariant.items().stream().anyMatch(item -> item.line().isUri() && item.lists(playlist.path()));
    }

    /** A variant that died stays while it may return, since players read the top playlist once. With an end, it would pass for all there was. */
    private boolean isUnplayable(Item item, boolean ended) {
        LivePlaylist playlist =
                item.reference() == null ? null : media.get(item.reference().path());
        // In a blackout all have only gaps, and a top playlist needs a variant.
        boolean isBlackout = listed.stream().noneMatch(one -> one.hasSegments() && isVariant(one));
        return item.line().isUri()
                && playlist != null
                && (!(isBlackout ? playlist.hasBegun() : playlist.hasSegments()) || (ended && isOutlived(playlist)));
    }
}
