package hearthcast.server.origin;

import hearthcast.server.source.SourceAccess;
import java.util.List;

/** Some links of one title, with what it takes to follow them. */
record Links(int title, Permit permit, List<SourceLink> links) {
    /** @param stamp rises with every change, so that origins agree on whose are the newer */
    record Permit(SourceAccess access, long stamp) {
        static final Permit NONE = new Permit(SourceAccess.NONE, 0);

        /** A permit that outranks this one. */
        Permit next(SourceAccess changed) {
            return new Permit(changed, Math.max(stamp + 1, System.currentTimeMillis()));
        }
    }

    /** Enough to tell whether two origins' links of a title differ. */
    record Summary(Permit permit, long digest) {}

    /** New values of headers, for those of these titles that read from the headers' hosts. */
    record NewHeaders(List<Integer> titles, List<SourceAccess.Header> headers) {}

    Links {
        links = List.copyOf(links);
    }
}
