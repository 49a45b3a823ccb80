package hearthcast.origin;

import hearthcast.source.SourceAccess;
import java.util.List;

/** Some links of one title, with what it takes to follow them. */
record Links(int title, Permit permit, List<Link> links) {
    /** @param stamp rises whenever a publisher sends links, so that origins agree on whose are the newer */
    record Permit(SourceAccess access, long stamp) {
        static final Permit NONE = new Permit(SourceAccess.NONE, 0);
    }

    Links {
        links = List.copyOf(links);
    }
}
