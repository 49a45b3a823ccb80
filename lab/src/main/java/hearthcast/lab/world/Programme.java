package hearthcast.lab.world;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.scenario.Scenario.Library;
import hearthcast.lab.world.Dice.Use;
import hearthcast.protocol.transfer.Chunks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The titles: what the product is told of them, how popular they really are today, and when live segments appear. */
public final class Programme {
    /** Of a short window. With a longer one, homes fetch deltas, which are smaller. */
    public static final int INDEX_BYTES = 4_000;

    private final Scenario scenario;
    private final Track index;
    private final List<Track> tracks = new ArrayList<>();
    private final Catalog allOnDemand;
    private final int[] titleOfRank;
    private final double[] shareUpToRank;
    private final List<LiveShow> live = new ArrayList<>();
    private final NavigableMap<Long, Catalog> editions = new TreeMap<>();

    Programme(Scenario scenario, int shrink, Dice dice) {
        this.scenario = scenario;
        Library library = scenario.catalog();
        int rungs = library.ladderKbps().size();
        for (int rung = 0; rung < rungs; rung++) {
            int bytes = Math.max(1, library.segmentBytes(rung) / shrink);
            tracks.add(new Track(
                    library.ladderKbps().get(rung),
                    bytes,
                    library.segmentUs() / 1_000,
                    library.segmentsPerTitle(),
                    rung + 1 < rungs ? rung + 1 : Track.NONE,
                    bytes));
        }
        int indexBytes = Math.max(Chunks.COUNT, INDEX_BYTES / shrink);
        index = new Track(1, indexBytes, library.segmentUs() / 1_000, 0, Track.NONE, indexBytes);
        titleOfRank = dealRanks(library, dice);
        shareUpToRank = new double[library.titles()];
        double total = 0;
        for (int rank = 0; rank < library.titles(); rank++) {
            total += weight(rank);
            shareUpToRank[rank] = total;
        }
        for (int event = 0; event < scenario.events().size(); event++) {
            if (scenario.events().get(event) instanceof Event.Live show) {
                live.add(liveTitle(library.titles() + live.size(), event, show));
            }
        }
        List<Title> onDemand = onDemand(dice);
        editions.put(
                Long.MIN_VALUE,
                Catalog.of(onDemand.stream().filter(title -> !isNew(title.id())).toList()));
        allOnDemand = library.newTitles() == 0 ? yesterday() : Catalog.of(onDemand);
        if (library.newTitles() > 0) {
            editions.put(0L, edition(onDemand, 0));
        }
        for (LiveShow title : live) {
            editions.put(title.listedUs(), edition(onDemand, title.listedUs()));
            if (title.announcedUs() != Long.MAX_VALUE) {
                editions.put(title.announcedUs(), edition(onDemand, title.announcedUs()));
            }
        }
    }

    /** The ladder, top rung first, with shrunk sizes. Every title has these tracks. */
    public List<Track> tracks() {
        return tracks;
    }

    /** A live title's index comes after its ladder, and has a new segment whenever that has. */
    public int indexTrack() {
        return tracks.size();
    }

    /** Of any segment, an index too. */
    public int bytes(long segment) {
        int track = SegmentKey.track(segment);
        if (track > indexTrack()) {
            return liveTitle(segment).bytes(SegmentKey.sequence(segment), bytes(whole(segment)));
        }
        return (track == indexTrack() ? index : tracks.get(track)).segmentBytes();
    }

    /** The segment that a part is of, or else the same. */
    long whole(long key) {
        int track = SegmentKey.track(key);
        return track <= indexTrack()
                ? key
                : SegmentKey.of(
                        SegmentKey.title(key),
                        Track.segmentsOf(track),
                        SegmentKey.sequence(key) / liveTitle(key).partsPerSegment());
    }

    boolean isLive(long key) {
        return SegmentKey.title(key) >= scenario.catalog().titles();
    }

    LiveShow liveTitle(long key) {
        return live.get(SegmentKey.title(key) - scenario.catalog().titles());
    }

    /** What control would be serving at this time. The same object is returned until the next change. */
    public Catalog catalogAt(long atUs) {
        Map.Entry<Long, Catalog> edition = editions.floorEntry(atUs);
        return Objects.requireNonNull(edition).getValue();
    }

    /** The catalogue without live titles. */
    public Catalog onDemand() {
        return allOnDemand;
    }

    /** The catalogue that warm caches were filled from. */
    public Catalog yesterday() {
        return catalogAt(Long.MIN_VALUE);
    }

    /** The instants at which the catalogue changes, in order. */
    public List<Long> changesUs() {
        return List.copyOf(editions.tailMap(Long.MIN_VALUE, false).keySet());
    }

    public List<LiveShow> liveTitles() {
        return live;
    }

    /** Rank 1 is today's most popular. */
    public int titleOfRank(int rank) {
        return titleOfRank[rank - 1];
    }

    /** Draws a title by today's popularity. */
    int drawTitle(RandomGenerator random) {
        int found = Arrays.binarySearch(shareUpToRank, random.nextDouble(shareUpToRank[shareUpToRank.length - 1]));
        return titleOfRank[found >= 0 ? found : -found - 1];
    }

    /** New titles get the last ids, since they are published after all the others. */
    private static int[] dealRanks(Library library, Dice dice) {
        int established = library.titles() - library.newTitles();
        int[] titles = new int[library.titles()];
        Arrays.fill(titles, -1);
        for (int pick = 0; pick < library.newTitles(); pick++) {
            int outside = dice.shuffle(Use.NEW_TITLES, 0, pick, library.titles() - Library.ESTABLISHED_RANKS);
            titles[Library.ESTABLISHED_RANKS + outside] = established + pick;
        }
        for (int rank = 0, dealt = 0; rank < titles.length; rank++) {
            if (titles[rank] < 0) {
                titles[rank] = dice.shuffle(Use.RANKS, 0, dealt++, established);
            }
        }
        return titles;
    }

    private boolean isNew(int title) {
        return title >= scenario.catalog().titles() - scenario.catalog().newTitles();
    }

    private double weight(int rank) {
        return StrictMath.pow(rank + 1, -scenario.catalog().zipf());
    }

    private List<Title> onDemand(Dice dice) {
        int count = titleOfRank.length;
        int[] yesterday = new int[count];
        Arrays.setAll(yesterday, rank -> rank);
        // The ranks come in random order, so passing each on to the next leaves none of them where it was.
        int drifted = (int) Math.round(scenario.catalog().popularityDrift() * count);
        for (int pick = 0; pick < drifted; pick++) {
            yesterday[dice.shuffle(Use.RANKS, 1, pick, count)] =
                    dice.shuffle(Use.RANKS, 1, (pick + 1) % drifted, count);
        }
        double[] weights = new double[count];
        Arrays.setAll(weights, rank -> isNew(titleOfRank[rank]) ? 0 : weight(yesterday[rank]));
        double totalWeight = Arrays.stream(weights).sum();
        List<Track> ladder = List.copyOf(tracks);
        List<Title> titles = new ArrayList<>();
        for (int rank = 0; rank < count; rank++) {
            int id = titleOfRank[rank];
            titles.add(new Title(id, "title-" + id, ladder, false, weights[rank] / totalWeight, 0)
                    .withNonce(new Nonce(1, id))
                    .withParity(true));
        }
        return titles;
    }

    private LiveShow liveTitle(int id, int event, Event.Live show) {
        int segmentUs = scenario.catalog().segmentUs();
        long firstUs = show.atUs() - show.behindLiveUs();
        long announcedUs = show.announcedUs() == Event.NEVER ? Long.MAX_VALUE : show.atUs() - show.announcedUs();
        long endUs = Math.min(show.atUs() + show.forUs(), scenario.durationUs());
        int segments = Math.clamp(
                Math.ceilDiv(endUs + (show.partUs() > 0 ? Event.Live.LEAD_US : 0) - firstUs, segmentUs),
                0,
                Integer.MAX_VALUE);
        return new LiveShow(
                id,
                event,
                Math.min(firstUs, announcedUs),
                announcedUs,
                firstUs,
                segmentUs,
                show.partUs(),
                segments,
                tracks.size());
    }

    private List<Track> ladder(LiveShow title) {
        int partMs = title.hasParts() ? title.segmentUs() / title.partsPerSegment() / 1_000 : 0;
        List<Track> ladder = tracks.stream()
                .map(track -> new Track(
                                track.kbps(),
                                track.segmentBytes(),
                                track.segmentMs(),
                                0,
                                track.lower(),
                                track.largestBytes())
                        .withPartMs(partMs))
                .collect(Collectors.toCollection(ArrayList::new));
        ladder.add(index);
        return ladder;
    }

    private Catalog edition(List<Title> onDemand, long atUs) {
        List<Title> titles = new ArrayList<>(onDemand);
        titles.removeIf(title -> atUs < 0 && isNew(title.id()));
        for (LiveShow title : live) {
            if (title.listedUs() <= atUs && scenario.events().get(title.event()) instanceof Event.Live show) {
                int audience = title.announcedUs() <= atUs ? show.joins() : 0;
                titles.add(new Title(title.id(), "live-" + title.id(), ladder(title), true, 0, audience));
            }
        }
        return Catalog.of(titles);
    }
}
