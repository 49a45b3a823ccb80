package hearthcast.publisher.parts;

import hearthcast.client.index.PartRecord;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackParts;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.common.io.Crc;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link PartRecord}s of one edition's recent segments, for its indexes. Thread-safe. */
final class PartRecords {
    /** As long as a segment stays after it has left the shortest playlist. */
    private static final int KEPT_MS = 120_000;

    private static final class OfTrack {
        /** By sequence number, for segments that have been taken. */
        final NavigableMap<Integer, PartRecord> closed = new TreeMap<>();

        final NavigableMap<Integer, PartRecord> growing = new TreeMap<>();
        int untaken;

        /** The segment that another publisher was in, or -1. What this one has sent of it is not what players had. */
        int inherited = -1;
    }

    private final Map<Integer, OfTrack> tracks = new HashMap<>();
    private int edition = -1;

    synchronized void adopt(int listedBy, TitleIndex index) {
        tracks.clear();
        edition = listedBy;
        PartRecord.in(index).forEach((track, records) -> records.forEach(record -> put(track, record)));
        TrackParts.in(index).forEach((track, stated) -> {
            stated.recent().forEach(parted -> put(track, PartRecord.whole(parted)));
            of(track).untaken = stated.nextSegment();
            of(track).inherited = stated.nextSegment();
        });
    }

    /** Another edition's names are its own. */
    synchronized void writeFor(int id) {
        if (id != edition) {
            tracks.clear();
        }
        edition = id;
    }

    synchronized void onSent(int track, long number, byte[] content) {
        add(of(track).growing, (int) number, content);
    }

    /**
     * A segment has been taken, and gets no more parts.
     *
     * @param isWhole whether it is exactly the parts that were sent
     * @param hasParts whether the track has any at present
     * @return whether the parts of the publisher before now have to be {@linkplain #read read}
     */
    synchronized boolean onTaken(int track, int sequence, boolean isWhole, boolean hasParts) {
        OfTrack own = hasParts ? of(track) : tracks.get(track);
        if (own == null || sequence < own.untaken) {
            return false;
        }
        int inherited = own.inherited;
        boolean isUnread = own.untaken <= inherited && !own.closed.containsKey(inherited);
        own.untaken = sequence + 1;
        if (hasParts) {
            own.growing.putIfAbsent(sequence, PartRecord.empty(sequence, 0));
        }
        Map<Integer, PartRecord> ended = own.growing.headMap(sequence, true);
        ended.forEach((at, record) -> {
            if (at == sequence && isWhole && record.count() > 0) {
                own.closed.put(at, PartRecord.whole(record.parted()));
            } else if (at != inherited) {
                own.closed.putIfAbsent(at, record);
            }
        });
        ended.clear();
        return isUnread && !own.closed.containsKey(inherited);
    }

    synchronized boolean mayHaveHadParts(int track, int sequence) {
        OfTrack own = tracks.get(track);
        PartRecord record = own == null ? null : own.closed.getOrDefault(sequence, own.growing.get(sequence));
        return (record != null && record.count() > 0)
                || (own != null && own.inherited == sequence && !own.closed.containsKey(sequence));
    }

    /** {@link Remnant#leftAt}, and a record of the parts that it finds. Blocks. */
    @Nullable
    Remnant read(int track, Remnant.Reader origins, TrackParts stated) {
        Map<Integer, PartRecord> found = new HashMap<>();
        Remnant remnant = Remnant.leftAt(number -> add(found, number, origins.read(number)), stated);
        int sequence = stated.nextSegment();
        if (remnant == null || remnant.media().length > 0) {
            onRead(track, found.getOrDefault(sequence, PartRecord.empty(sequence, 0)));
        }
        return remnant;
    }

    /** @param hasEnded whether no more parts will be sent */
    synchronized Map<String, String> notes(Title listed, boolean hasEnded) {
        writeFor(listed.id());
        Map<String, String> notes = new HashMap<>();
        tracks.forEach((track, own) -> {
            Track its = listed.track(track);
            int kept = its == null ? 0 : Math.ceilDiv(KEPT_MS, Math.max(1, its.segmentMs()));
            own.closed.headMap(own.untaken - kept).clear();
            List<PartRecord> records =
                    new ArrayList<>(own.closed.headMap(own.untaken).values());
            if (hasEnded && own.untaken != own.inherited) {
                records.add(own.growing.getOrDefault(own.untaken, PartRecord.empty(own.untaken, 0)));
            }
            notes.putAll(PartRecord.note(track, listed.hasParts() || hasAny(records) ? records : List.of()));
        });
        return notes;
    }

    private static boolean hasAny(List<PartRecord> records) {
        return records.stream().anyMatch(record -> record.count() > 0);
    }

    private synchronized void onRead(int track, PartRecord record) {
        if (of(track).inherited == record.parted().sequence()) {
            of(track).closed.putIfAbsent(record.parted().sequence(), record);
        }
    }

    private void put(int track, PartRecord record) {
        of(track).closed.put(record.parted().sequence(), record);
        of(track).untaken = Math.max(of(track).untaken, record.parted().sequence() + 1);
    }

    private OfTrack of(int track) {
        return tracks.computeIfAbsent(track, _ -> new OfTrack());
    }

    /** Adds a part to its segment's record, and returns it. */
    private static byte @Nullable [] add(Map<Integer, PartRecord> records, int number, byte @Nullable [] content) {
        PartHeader header = content == null ? null : PartHeader.of(content);
        if (content != null && header != null && content.length > PartHeader.BYTES) {
            int bytes = content.length - PartHeader.BYTES;
            PartRecord before = header.place() == 0 ? null : records.get(header.segment());
            records.put(
                    header.segment(),
                    (before != null ? before : PartRecord.empty(header.segment(), number - header.place()))
                            .with(
                                    new Stated(bytes, header.durationUs(), header.isIndependent()),
                                    Crc.of(ByteBuffer.wrap(content, PartHeader.BYTES, bytes))));
        }
        return content;
    }
}
