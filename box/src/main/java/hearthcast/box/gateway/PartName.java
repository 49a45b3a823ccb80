package hearthcast.box.gateway;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A part's file name, which the gateway makes up: the index has none for parts that are newer than itself.
 *
 * @param track that of its segment
 * @param isAuto whether it is an {@linkplain AutoStreams automatic stream's}, whose top rung is {@code track}
 * @param rest null unless it is a share of all that the segment has from that place on
 */
record PartName(
        int track,
        boolean isAuto,
        int segment,
        int place,
        @Nullable Rest rest) {
    private static final String OWN = "hearthcast-part-";
    private static final String CHOSEN = Target.AUTO + "part-";
    private static final Pattern NAME = Pattern.compile("(" + OWN + "|" + CHOSEN
            + ")([0-9]{1,3})-([0-9]{1,9})-([0-9]{1,4})(?:-([0-9]{1,4})of([0-9]{1,4}))?(?:\\.\\w+)?");

    PartName(int track, boolean isAuto, int segment, int place) {
        this(track, isAuto, segment, place, null);
    }

    static @Nullable PartName parse(String path) {
        Matcher name = NAME.matcher(path.substring(path.lastIndexOf('/') + 1));
        if (!name.matches()) {
            return null;
        }
        Rest rest = name.group(5) == null
                ? null
                : new Rest(Integer.parseInt(name.group(5)), Integer.parseInt(name.group(6)));
        return rest == null || rest.index() < rest.count()
                ? new PartName(
                        Integer.parseInt(name.group(2)),
                        name.group(1).equals(CHOSEN),
                        Integer.parseInt(name.group(3)),
                        Integer.parseInt(name.group(4)),
                        rest)
                : null;
    }

    PartName at(int otherPlace) {
        return new PartName(track, isAuto, segment, otherPlace);
    }

    PartName chosen(boolean isChosen) {
        return new PartName(track, isChosen, segment, place);
    }

    PartName inSegment(int other) {
        return new PartName(track, isAuto, other, 0);
    }

    /** @param extension with its dot. Players tell a file's type by it. */
    String uri(String extension) {
        return (isAuto ? CHOSEN : OWN) + track + "-" + segment + "-" + place
                + (rest == null ? "" : "-" + rest.index() + "of" + rest.count()) + extension;
    }
}
