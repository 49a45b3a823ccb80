package hearthcast.server.origin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.server.source.SourceAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some links of one title, with what it takes to follow them. */
record Links(int title, Permit permit, List<SourceLink> links) {
    /**
     * @param stamp rises with every change, so that origins agree on whose are the newer
     * @param earlier while a title is linked anew, what its older links need, oldest first
     */
    record Permit(
            SourceAccess access,
            long stamp,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Permit> earlier) {
        static final Permit NONE = new Permit(SourceAccess.NONE, 0, List.of());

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
            return next(
                    accessWith(headers),
                    earlier.stream()
                            .map(old -> new Permit(old.accessWith(headers), old.stamp, List.of()))
                            .toList());
        }

        SourceAccess accessFor(SourceLink link) {
            return earlier.stream()
                    .filter(old -> link.stamp() <= old.stamp)
                    .findFirst()
                    .orElse(this)
                    .access;
        }

        private SourceAccess accessWith(List<SourceAccess.Header> headers) {
            return Objects.requireNonNullElse(access.withHeaders(headers), access);
        }

        private Permit next(SourceAccess changed, List<Permit> kept) {
            return new Permit(changed, Math.max(stamp + 1, System.currentTimeMillis()), List.copyOf(kept));
        }
    }

    /** Enough to tell whether two origins' links of a title differ. */
    record Summary(Permit permit, long digest) {}

    /** New values of headers, for those of these titles that read from the headers' hosts. */
    record NewHeaders(List<Integer> titles, List<SourceAccess.Header> headers) {}

    Links {
        links = List.copyOf(links);
    }

    /** Whether the other origin's, for the same keys, would gain anything from these. */
    boolean hasNewerThan(Links other) {
        Map<Long, Long> stamps = other.links.stream().collect(Collectors.toMap(SourceLink::key, SourceLink::stamp));
        return permit.stamp > other.permit.stamp
                || links.stream().anyMatch(link -> link.stamp() > stamps.getOrDefault(link.key(), -1L));
    }
}
