package hearthcast.client.directory;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells which of two copies of the directory has the later word on each thing. Every command has a stamp, one above the last, and
 * leaves it on whatever it sets or removes. A restore begins an <em>era</em>, whose stamps are above all that control knows of.
 * What 0.6.0 or earlier set has the stamp 0. See journal/restores.md.
 *
 * @param era just below its first stamp, and so its name; a founding begins one too, which up to 0.7.0 was 0
 * @param heard for each earlier era, the newest version of it that this copy has all of
 * @param lastUnstamped the newest version without stamps that has gone into this copy
 * @param marks of the settings. Titles and revocations have theirs in {@link CatalogPage pages}, since there can be many.
 */
public record DirectoryStamps(long era, Map<Long, Long> heard, long lastUnstamped, Map<String, Mark> marks) {
    public DirectoryStamps {
        heard = Map.copyOf(heard);
        marks = Map.copyOf(marks);
    }

    /** For a directory that has had none up to this version. */
    public static DirectoryStamps after(long version) {
        return new DirectoryStamps(0, Map.of(), version, Map.of());
    }

    public Mark mark(String what) {
        return marks.getOrDefault(what, Mark.NONE);
    }

    public long of(String what) {
        return mark(what).stamp();
    }

    public DirectoryStamps withMarks(Map<String, Mark> all) {
        return new DirectoryStamps(era, heard, lastUnstamped, all);
    }

    /** For the next era, if this one ends with that version. */
    public DirectoryStamps inEra(long next, long version) {
        return new DirectoryStamps(next, heardUpTo(version), lastUnstamped, marks);
    }

    /** With the later of each two marks, and all that either has heard. */
    public DirectoryStamps mergedWith(DirectoryStamps other, long itsVersion) {
        Map<Long, Long> both = other.heardUpTo(itsVersion);
        heard.forEach((its, version) -> both.merge(its, version, Math::max));
        Map<String, Mark> later = new HashMap<>(marks);
        other.marks.forEach((what, mark) -> later.merge(what, mark, Mark::orLater));
        return new DirectoryStamps(era, both, Math.max(lastUnstamped, other.lastUnstamped), later);
    }

    boolean hasNotHeard(DirectoryStamps other, long itsVersion) {
        return other.era != era && heard.getOrDefault(other.era, 0L) < itsVersion;
    }

    private Map<Long, Long> heardUpTo(long version) {
        Map<Long, Long> all = new HashMap<>(heard);
        all.merge(era, version, Math::max);
        return all;
    }
}
