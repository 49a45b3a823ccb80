package hearthcast.box.gateway;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.box.gateway.Numbering.Shifts;
import hearthcast.common.io.Json;
import hearthcast.daemon.DiskThreads;
import hearthcast.daemon.MirroredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * How the channels that were played last are numbered, and which editions their players have left, for when their indexes
 * have been dropped or the box has restarted. It changes only with a channel's edition. No player waits for the disk.
 * Thread-safe.
 */
final class NumberingFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NumberingFile.class);
    private static final int VERSION = 1;
    private static final int MOST_CHANNELS = 32;
    private static final int MOST_AUDIENCES = 32;

    record Channel(String name, Shifts shifts) {}

    /** The players of a channel that tuned in during one edition. */
    record Audience(String name, int since) {}

    record Reached(Audience audience, int edition) {}

    record Stored(
            int version,
            List<Channel> channels,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Reached> reached) {
        static final Stored NONE = new Stored(VERSION, List.of(), List.of());
    }

    private final @Nullable Path file;
    private final SequencedMap<String, Channel> channels = new LinkedHashMap<>();
    private final SequencedMap<Audience, Reached> reached = new LinkedHashMap<>();

    /** One queued write covers any number of changes. */
    private final DiskThreads writer = new DiskThreads("numbering", 1, 1);

    /** With no file, they are kept in memory. */
    NumberingFile(@Nullable Path file) {
        this.file = file;
        if (file != null) {
            Stored stored = read(file);
            stored.channels.forEach(channel -> channels.put(channel.name, channel));
            stored.reached.forEach(one -> reached.put(one.audience, one));
        }
    }

    synchronized Shifts get(String name) {
        Channel channel = channels.get(name);
        return channel == null ? Shifts.NONE : channel.shifts;
    }

    synchronized void put(String name, Shifts shifts) {
        channels.putLast(name, new Channel(name, shifts));
        if (channels.size() > MOST_CHANNELS) {
            channels.pollFirstEntry();
        }
        save();
    }

    /** Notes that these players have come as far as this edition, and returns the furthest that they have come. */
    synchronized int advance(Audience audience, int id) {
        Reached known = reached.get(audience);
        int before = known == null ? audience.since : known.edition;
        int furthest = Math.max(id, before);
        if (furthest > audience.since) {
            reached.putLast(audience, new Reached(audience, furthest));
        }
        if (reached.size() > MOST_AUDIENCES) {
            reached.pollFirstEntry();
        }
        if (furthest > before) {
            save();
        }
        return furthest;
    }

    private void save() {
        if (file != null) {
            writer.offer(() -> write(file));
        }
    }

    @Override
    public void close() {
        writer.close();
    }

    private static Stored read(Path file) {
        try {
            byte[] content = MirroredFile.content(Files.readAllBytes(file));
            Stored stored = content == null ? null : Json.MAPPER.readValue(content, Stored.class);
            if (stored == null || stored.version != VERSION) {
                throw new IOException("it is damaged, or of a later version");
            }
            return stored;
        } catch (NoSuchFileException _) {
            return Stored.NONE;
        } catch (IOException | JacksonException e) {
            LOG.warn("Cannot read {}, so live channels are numbered as published: {}", file, e.toString());
            return Stored.NONE;
        }
    }

    private synchronized Stored stored() {
        return new Stored(VERSION, List.copyOf(channels.values()), List.copyOf(reached.values()));
    }

    private void write(Path to) {
        try {
            MirroredFile.write(to, Json.MAPPER.writeValueAsBytes(stored()));
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", to, e.toString());
        }
    }
}
