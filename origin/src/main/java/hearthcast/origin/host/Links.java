package hearthcast.origin.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.origin.source.SourceAccess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some links of one title, with what it takes to follow them. */
public record Links(int title, Permit permit, List<SourceLink> links) {
    /**
     * How origins are let in to the source.
     *
     * @param stamp rises with every change, so that origins agree on whose are the newer
     * @param amends the stamp that a publisher's links gave it, if its headers have been changed since, or 0
     * @param changes the latest of each header that has been changed since, oldest first
     * @param earlier while a title is linked anew, what its older links need, oldest first
     */
    public record Permit(
            SourceAccess access,
            long stamp,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            long amends,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Change> changes,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Permit> earlier) {
        static final Permit NONE = new Permit(SourceAccess.NONE, 0, List.of());

        record Change(SourceAccess.Header header, long stamp) {
            private String subject() {
                return header.toString().toLowerCase(Locale.ROOT);
            }
        }

        public Permit(SourceAccess access, long stamp, List<Permit> earlier) {
            this(access, stamp, 0, List.of(), earlier);
        }

        /** The stamp of the last change to the links themselves. */
        long linkStamp() {
            return amends == 0 ? stamp : amends;
        }

        /** What two origins agree on: the permit of the newer links, with any headers that were given after them. */
        Permit mergedWith(Permit other) {
            Permit newer = other.linkStamp() > linkStamp() ? other : this;
            return newer.amended(Stream.concat(changes.stream(), other.changes.stream()));
        }

        boolean isNewsTo(Permit other) {
            return !other.mergedWith(this).equals(other);
        }

        /** A permit that outranks this one, for every link. */
        Permit next(SourceAccess changed) {
            return next(changed, List.of());
        }

        /** The same, but only for links that come later. */
        Permit nextBeside(SourceAccess changed) {
            List<Permit> kept = new ArrayList<>(earlier);
            if (!changed.equals(access) && !equals(NONE)) {
                kept.add(new Permit(access, stamp, List.of()));
            }
            return next(changed, kept);
        }

        /** Null if no link is read from any of the headers' hosts. */
        @Nullable
        Permit withHeaders(List<SourceAccess.Header> headers) {
            if (Stream.concat(Stream.of(this), earlier.stream())
                    .allMatch(one -> one.access.withHeaders(headers) == null)) {
                return null;
            }
            long now = nextStamp();
            return amended(Stream.concat(changes.stream(), headers.stream().map(header -> new Change(header, now))));
        }

        private Permit amended(Stream<Change> known) {
            List<Change> latest = latestOfEach(
                    known.filter(change -> change.stamp > linkStamp()).toList());
            return latest.equals(changes)
                    ? this
                    : new Permit(
                            accessWith(latest),
                            latest.getLast().stamp,
                            linkStamp(),
                            latest,
                            earlier.stream()
                                    .map(old -> new Permit(old.accessWith(latest), old.stamp, List.of()))
                                    .toList());
        }

        /** One command may give a header several values. */
        private static List<Change> latestOfEach(List<Change> all) {
            Map<String, Long> stamps =
                    all.stream().collect(Collectors.toMap(Change::subject, Change::stamp, Math::max));
            return all.stream()
                    .filter(change -> stamps.getOrDefault(change.subject(), 0L) == change.stamp)
                    .distinct()
                    .sorted(Comparator.comparingLong(Change::stamp).thenComparing(Change::subject))
                    .toList();
        }

        public SourceAccess accessFor(SourceLink link) {
            return earlier.stream()
                    .filter(old -> link.stamp() <= old.stamp)
                    .findFirst()
                    .orElse(this)
                    .access;
        }

        private SourceAccess accessWith(List<Change> latest) {
            SourceAccess changed = access;
            for (List<Change> together : latest.stream()
                    .collect(Collectors.groupingBy(Change::stamp, TreeMap::new, Collectors.toList()))
                    .values()) {
                changed = Objects.requireNonNullElse(
                        changed.withHeaders(
                                together.stream().map(Change::header).toList()),
                        changed);
            }
            return changed;
        }

        private Permit next(SourceAccess changed, List<Permit> kept) {
            return new Permit(changed, nextStamp(), List.copyOf(kept));
        }

        private long nextStamp() {
            return Math.max(stamp + 1, System.currentTimeMillis());
        }
    }

    /** Enough to tell whether two origins' links of a title differ. */
    public record Summary(Permit permit, long digest) {}

    /** New values of headers, for those of these titles that read from the headers' hosts. */
    public record NewHeaders(List<Integer> titles, List<SourceAccess.Header> headers) {}

    public Links {
        links = List.copyOf(links);
    }

    /** Whether the other origin's, for the same keys, would gain anything from these. */
    boolean hasNewerThan(Links other) {
        Map<Long, Long> stamps = other.links.stream().collect(Collectors.toMap(SourceLink::key, SourceLink::stamp));
        return permit.isNewsTo(other.permit)
                || links.stream().anyMatch(link -> link.stamp() > stamps.getOrDefault(link.key(), -1L));
    }
}
