package hearthcast.client.index;

import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.common.io.Crc;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All the parts that one segment had, which may be none. {@link TrackParts} says which parts to list. These say what a part's name
 * means, for as long as a player that has paused may ask for it, and whatever became of its segment. They travel among the index's
 * notes, which earlier releases pass over.
 *
 * @param isWhole whether the publisher has found them to be exactly the listed segment
 * @param checksums otherwise each one's CRC-32C
 */
public record PartRecord(Parted parted, boolean isWhole, List<Integer> checksums) {
    /** Before a track's number. */
    private static final String NOTE = "cuts ";

    public static PartRecord whole(Parted parted) {
        return new PartRecord(parted, true, List.of());
    }

    /** One that has no parts, or none yet. */
    public static PartRecord empty(int sequence, int firstPart) {
        return new PartRecord(new Parted(sequence, firstPart, List.of()), false, List.of());
    }

    /** With one more part. */
    public PartRecord with(Stated part, int checksum) {
        return new PartRecord(
                new Parted(
                        parted.sequence(),
                        parted.firstPart(),
                        Stream.concat(parted.parts().stream(), Stream.of(part)).toList()),
                false,
                Stream.concat(checksums.stream(), Stream.of(checksum)).toList());
    }

    public int count() {
        return parted.parts().size();
    }

    /** Where the part at this place begins. */
    public int offset(int place) {
        return parted.parts().stream().limit(place).mapToInt(Stated::bytes).sum();
    }

    /** Whether this content of its segment begins with its parts. */
    public boolean begins(byte[] content) {
        if (isWhole || content.length < offset(count())) {
            return content.length == offset(count());
        }
        int at = 0;
        for (int place = 0; place < count(); place++) {
            int bytes = parted.parts().get(place).bytes();
            if (Crc.of(ByteBuffer.wrap(content, at, bytes)) != checksums.get(place)) {
                return false;
            }
            at += bytes;
        }
        return true;
    }

    /** By track, oldest first. */
    public static Map<Integer, List<PartRecord>> in(TitleIndex index) {
        Map<Integer, List<PartRecord>> all = new HashMap<>();
        index.notes().forEach((subject, text) -> {
            if (subject.startsWith(NOTE)) {
                all.put(
                        Integer.parseInt(subject.substring(NOTE.length())),
                        text.lines().map(PartRecord::parse).toList());
            }
        });
        return all;
    }

    /** The note of a track with these, oldest first. */
    public static Map<String, String> note(int track, Collection<PartRecord> records) {
        return records.isEmpty()
                ? Map.of()
                : Map.of(NOTE + track, records.stream().map(PartRecord::line).collect(Collectors.joining("\n")));
    }

    private String line() {
        StringBuilder line = new StringBuilder(parted.sequence() + " " + parted.firstPart() + (isWhole ? " 1" : " 0"));
        for (int place = 0; place < count(); place++) {
            Stated part = parted.parts().get(place);
            line.append(" " + part.bytes() + " " + part.durationUs() + (part.isIndependent() ? " 1" : " 0"));
            line.append(isWhole ? "" : " " + checksums.get(place));
        }
        return line.toString();
    }

    private static PartRecord parse(String line) {
        int[] numbers = Stream.of(line.split(" ")).mapToInt(Integer::parseInt).toArray();
        boolean isWhole = numbers[2] != 0;
        List<Stated> parts = new ArrayList<>();
        List<Integer> checksums = new ArrayList<>();
        for (int at = 3; at < numbers.length; at += isWhole ? 3 : 4) {
            parts.add(new Stated(numbers[at], numbers[at + 1], numbers[at + 2] != 0));
            if (!isWhole) {
                checksums.add(numbers[at + 3]);
            }
        }
        return new PartRecord(new Parted(numbers[0], numbers[1], parts), isWhole, checksums);
    }
}
