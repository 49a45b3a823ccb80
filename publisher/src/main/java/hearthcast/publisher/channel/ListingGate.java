package hearthcast.publisher.channel;

import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.publisher.upload.Superseded;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one way in which a channel gets a new edition. A finished recording gives way only to an edition that contains it, or to a
 * programme that is shown to be another. See journal/listing-gate.md.
 */
record ListingGate(Destination destination, String name) {
    /** What a publisher has found out about its edition. */
    enum Ground {
        /** Its encoder has made a segment since the channel ended, or shares neither pictures nor time with the recording. */
        ANOTHER_EVENT,
        /** It has all of the recording that it names as its predecessor. */
        CONTAINS_RECORDING,
        /** It takes the channel for unfinished. */
        UNFINISHED,
        /** The same, but it drops what it could not read, for an encoder that had finished before anybody looked. Nobody is waiting for that. */
        LEFTOVER
    }

    /** Whether control knows that this edition has ended, and an origin that is out of reach may have that end. */
    boolean isEndHidden(Title edition) throws IOException {
        return destination.catalogue().isKnownToHaveEnded(edition.id()) && isKeeperAway(edition);
    }

    IOException hiddenEnd() {
        return new IOException("the encoder has finished, and an origin that is out of reach may have more of " + name
                + "'s recording than it lists. Start the origins and run this again, or unpublish it to start afresh.");
    }

    /** Gives the live edition that would be replaced. Throws {@link Superseded} if another publisher has finished that. */
    @Nullable
    Title check(Ground ground) throws IOException {
        if (ground == Ground.ANOTHER_EVENT || ground == Ground.CONTAINS_RECORDING) {
            return null;
        }
        Title current = destination.catalogue().currentNow(name);
        if (current == null || !current.live()) {
            return null;
        }
        TitleIndex head = LiveStream.readHead(destination, destination.store().newest(current.id()));
        if ((head != null && head.hasEnded()) || isEndHidden(current)) {
            throw new Superseded();
        }
        if (ground == Ground.LEFTOVER && isKeeperAway(current)) {
            throw hiddenEnd();
        }
        return current;
    }

    /**
     * @param inUse the programme's tracks, with those that control has yet to hear of
     * @param after null for whichever edition has the name
     */
    void list(Title next, List<Track> inUse, @Nullable Predecessor after, Ground ground) throws IOException {
        // If only control's answer was lost, there is nothing left to check.
        Title listed = destination.catalogue().currentNow(name);
        Title replaced = listed != null && listed.id() == next.id() ? null : check(ground);
        if (replaced != null && replaced.programme() == next.programme()) {
            bequeath(replaced, inUse);
        }
        if (after == null) {
            destination.catalogue().list(next);
        } else {
            destination.catalogue().list(next, after);
        }
    }

    /** Gives a channel that nobody publishes another index of the same segments, in a new edition. */
    void relist(Title ended, TitleIndex whole, long nowMs) throws IOException {
        int edition = destination.catalogue().beginTakeover(name);
        LiveFiles files = new LiveFiles();
        TitleIndex head = new Pager(files).head(whole.inheritedFrom(ended.id()), edition, nowMs);
        List<List<EditionPart>> batches = new ArrayList<>(EditionPart.batches(files.takeUnsent()));
        batches.add(new LiveIndexes().write(head, 0, nowMs));
        for (List<EditionPart> batch : batches) {
            destination.store().putUnlisted(EditionPart.read(edition, batch));
        }
        Title next = new Title(edition, name, ended.tracks(), true, 0, 0).withProgramme(ended.programme());
        list(next, next.tracks(), new Predecessor(ended.id()), Ground.CONTAINS_RECORDING);
    }

    /** Segments stay under their own edition's keys, and homes refuse those of a track that its entry lacks. */
    private void bequeath(Title replaced, List<Track> inUse) throws IOException {
        List<Track> had = replaced.tracks();
        if (inUse.size() > had.size()) {
            List<Track> all =
                    Stream.concat(had.stream(), inUse.stream().skip(had.size())).toList();
            destination.catalogue().list(replaced.withTracks(all), new Predecessor(replaced.id()));
        }
    }

    private boolean isKeeperAway(Title edition) throws IOException {
        return !destination.fence().isCurrentAtAllKeepers(edition.id());
    }
}
