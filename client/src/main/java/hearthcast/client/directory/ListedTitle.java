package hearthcast.client.directory;

import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a home needs of one edition. Its popularity is left out, since that changes every day for all of them. Control and
 * schedulers each pack it, and must get the same bytes: a new field goes last, and only into titles that use it.
 *
 * @param isReplaced whether it is kept only for players to finish
 * @param fallback empty if it has none
 * @param predecessors the ids of the editions that this one has replaced, and that players may still finish, oldest first
 */
record ListedTitle(Title title, boolean isReplaced, String fallback, List<Integer> predecessors) {
    byte[] pack() {
        Packer out = new Packer().text(title.name()).number(title.tracks().size());
        for (Track track : title.tracks()) {
            out.number(track.kbps())
                    .number(track.segmentBytes())
                    .number(track.segmentMs())
                    .number(track.segments())
                    .number(track.lower() - (long) Track.NONE)
                    .number(track.largestBytes())
                    .flag(track.lowerUnproven());
        }
        out.flag(title.live())
                .number(title.announcedViewers())
                .number(title.nonce().high())
                .number(title.nonce().low())
                .number(title.programme());
        out.flag(isReplaced).text(fallback).number(predecessors.size());
        predecessors.forEach(out::number);
        if (title.parity() || title.hasParts()) {
            out.flag(title.parity());
        }
        if (title.hasParts()) {
            title.tracks().forEach(track -> out.number(track.partMs()));
        }
        return out.toBytes();
    }

    /** Only for bytes that control has signed. */
    static ListedTitle unpack(byte[] packed, int id, double popularity) {
        try {
            Unpacker in = new Unpacker(packed);
            String name = in.text();
            Track[] tracks = new Track[in.count()];
            for (int i = 0; i < tracks.length; i++) {
                tracks[i] = new Track(
                        in.integer(),
                        in.integer(),
                        in.integer(),
                        in.integer(),
                        in.integer() + Track.NONE,
                        in.integer(),
                        in.flag());
            }
            Title title = new Title(
                    id,
                    name,
                    List.of(tracks),
                    in.flag(),
                    popularity,
                    in.integer(),
                    new Nonce(in.number(), in.number()),
                    in.number());
            boolean isReplaced = in.flag();
            String fallback = in.text();
            List<Integer> predecessors = new ArrayList<>(0);
            for (int left = in.count(); left > 0; left--) {
                predecessors.add(in.integer());
            }
            boolean parity = in.hasMore() && in.flag();
            for (int i = 0; i < tracks.length && in.hasMore(); i++) {
                tracks[i] = tracks[i].withPartMs(in.integer());
            }
            return new ListedTitle(
                    title.withParity(parity).withTracks(List.of(tracks)), isReplaced, fallback, predecessors);
        } catch (Rejected e) {
            throw new UncheckedIOException(e);
        }
    }
}
